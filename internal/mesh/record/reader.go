package record

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
)

var (
	errLong    = errors.New("a TLS record is too long")
	errForged  = errors.New("a TLS record was changed on its way")
	errNotData = errors.New("a TLS record holds no data")
)

// A Reader yields the data in the records that one end receives. From must come before Read.
// Only one goroutine at a time may use it. After an error, every Read returns that error.
type Reader struct {
	direction
	from   io.Reader
	buf    []byte
	sealed []byte // the part of buf that has been read, and not opened
	opened []byte // the part that has been opened, and not returned
	err    error
}

// From has r read ahead from a source, by so many bytes at most. It refuses any record that is longer.
// It may be called again with a larger size.
func (r *Reader) From(source io.Reader, size int) {
	r.from, r.buf = source, make([]byte, size)
}

// Err returns what has ended the stream, if anything has.
func (r *Reader) Err() error { return r.err }

// Read waits for one record at most, and adds any others that have come whole and fit. It may use all of b as scratch space.
func (r *Reader) Read(b []byte) (n int, err error) {
	for n < len(b) {
		if len(r.opened) > 0 {
			copied := copy(b[n:], r.opened)
			n, r.opened = n+copied, r.opened[copied:]
			continue
		}
		if r.err != nil {
			break
		}
		switch size := r.nextSize(); {
		case size > min(len(r.buf), MaxBytes):
			r.err = errLong
		case size <= len(r.sealed):
			n += r.open(size, b[n:])
		case n > 0:
			return n, nil
		default:
			r.fill()
		}
	}
	if n > 0 {
		return n, nil
	}
	return 0, r.err
}

// nextSize is the length of the next record, or of its head while that is incomplete.
func (r *Reader) nextSize() int {
	if len(r.sealed) < HeadBytes {
		return HeadBytes
	}
	return HeadBytes + BodyBytes(r.sealed)
}

func (r *Reader) fill() {
	kept := copy(r.buf, r.sealed)
	n, err := io.ReadAtLeast(r.from, r.buf[kept:], 1)
	if err == io.EOF && kept > 0 {
		err = io.ErrUnexpectedEOF
	}
	r.sealed, r.err = r.buf[:kept+n], err
}

// open decrypts the next record into b, and returns the length of its data. If b is too short, it leaves the data in r.opened.
func (r *Reader) open(size int, b []byte) int {
	head, body := r.sealed[:HeadBytes], r.sealed[HeadBytes:size]
	r.sealed = r.sealed[size:]
	fits := len(body)-tagBytes <= len(b)
	if !fits {
		b = body
	}
	plaintext, err := r.aead.Open(b[:0], r.nextNonce(), body, head)
	if err != nil {
		r.err = errForged
		return 0
	}
	var data []byte
	if data, r.err = dataIn(plaintext); fits {
		return len(data)
	}
	r.opened = data
	return 0
}

// dataIn returns a record's data, or for an alert the error that crypto/tls would give.
// No peer sends an empty record, and a stream of those would keep a reader busy unseen.
func dataIn(plaintext []byte) ([]byte, error) {
	plaintext = bytes.TrimRight(plaintext, "\x00")
	switch last := len(plaintext) - 1; {
	case last > 0 && plaintext[last] == typeData:
		return plaintext[:last], nil
	case last != 2 || plaintext[last] != typeAlert:
		return nil, errNotData
	case plaintext[1] == 0: // close_notify
		return nil, io.EOF
	}
	return nil, &net.OpError{Op: "remote error", Err: tls.AlertError(plaintext[1])}
}
