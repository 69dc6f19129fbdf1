// Package record is TLS 1.3's record layer (RFC 8446, section 5), for a connection whose handshake crypto/tls has made.
//
// crypto/tls copies each byte twice on its way out and twice on its way in, which costs about as much as the cipher.
// Here the cipher itself moves the bytes, between the caller's buffer and the socket's. What goes over the wire is
// the same, so the other end may be any TLS that sends no tickets or key updates. See journal/record-layer.md.
package record

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// HeadBytes is the length of a record's head.
	HeadBytes = 5
	// MaxContent is the most data in a record.
	MaxContent = 16 << 10
	// MaxBytes is the length of the longest record, with its head.
	MaxBytes = HeadBytes + MaxContent + 1 + tagBytes

	tagBytes = 16
)

// The last byte of a record's plaintext, before any padding, says what it holds.
const (
	typeAlert = 21
	typeData  = 23
)

// BodyBytes returns the length of the rest of the record that has this head.
func BodyBytes(head []byte) int { return int(binary.BigEndian.Uint16(head[HeadBytes-2:])) }

// Secrets gathers what one handshake agrees on.
type Secrets struct{ client, server []byte }

// Capture returns a copy of config, for one handshake, whose secrets go to s.
func (s *Secrets) Capture(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.KeyLogWriter = keyLog{s}
	config.SessionTicketsDisabled = true // a ticket would use up the first nonce
	if choose := config.GetConfigForClient; choose != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := choose(hello)
			if chosen != nil {
				chosen = s.Capture(chosen)
			}
			return chosen, err
		}
	}
	return config
}

type keyLog struct{ *Secrets }

// Write takes a line that has a label, the client's random bytes and a secret.
func (k keyLog) Write(line []byte) (n int, err error) {
	switch fields := bytes.Fields(line); string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		k.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		k.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// TakeOver returns the two directions of a connection whose handshake has just succeeded, and forgets the secrets.
// crypto/tls must have read nothing past the handshake. It must never write again, not even to close, as it would repeat a nonce.
func (s *Secrets) TakeOver(suite uint16, client bool) (*Reader, *Sealer, error) {
	defer func() {
		clear(s.client)
		clear(s.server)
		*s = Secrets{}
	}()
	in, out := s.client, s.server
	if client {
		in, out = out, in
	}
	r, w := new(Reader), new(Sealer)
	if err := errors.Join(r.derive(suite, in), w.derive(suite, out)); err != nil {
		return nil, nil, err
	}
	return r, w, nil
}

// A direction is the cipher of one way of a connection.
type direction struct {
	aead      cipher.AEAD
	iv, nonce [12]byte
	sequence  uint64 // of the next record
}

// derive follows RFC 8446, section 7.3.
func (d *direction) derive(suite uint16, secret []byte) error {
	hash, keyBytes, newAEAD := sha256.New, 32, newGCM
	switch suite {
	case tls.TLS_AES_128_GCM_SHA256:
		keyBytes = 16
	case tls.TLS_AES_256_GCM_SHA384:
		hash = sha512.New384
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		newAEAD = chacha20poly1305.New
	default:
		return fmt.Errorf("%s is not a cipher of TLS 1.3", tls.CipherSuiteName(suite))
	}
	if len(secret) != hash().Size() {
		return errors.New("the handshake has left no secret")
	}
	expand := func(label string, size int) ([]byte, error) {
		return hkdf.Expand(hash, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
	}
	key, err := expand("tls13 key", keyBytes)
	if err != nil {
		return err
	}
	iv, err := expand("tls13 iv", len(d.iv))
	if err != nil {
		return err
	}
	copy(d.iv[:], iv)
	d.aead, err = newAEAD(key)
	return err
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// nextNonce is valid until its next call.
func (d *direction) nextNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.sequence)
	d.sequence++
	return d.nonce[:]
}

// A Sealer makes the records that one end sends. Only one goroutine at a time may use it.
type Sealer struct {
	direction
	head [HeadBytes]byte
}

// Append appends data to out, in records of at most so many bytes of it. They must all be sent, in order.
// It borrows bytes of data meanwhile, and overwrites the one after it. Without capacity for that, it copies the data first.
func (s *Sealer) Append(out, data []byte, most int) []byte {
	for data = slices.Grow(data, 1); len(data) > 0; {
		n := min(len(data), most, MaxContent)
		plaintext := data[:n+1]
		borrowed := plaintext[n]
		plaintext[n] = typeData
		head := binary.BigEndian.AppendUint16(append(s.head[:0], typeData, 3, 3), uint16(len(plaintext)+tagBytes))
		out = s.aead.Seal(append(out, head...), s.nextNonce(), plaintext, head)
		plaintext[n], data = borrowed, data[n:]
	}
	return out
}
