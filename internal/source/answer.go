package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// An answer is the body of a range, with what its headers leave in doubt. A Reader settles that.
type answer struct {
	io.ReadCloser
	// unsized says that only its end shows whether it is as long as the range.
	unsized bool
	// encoded says that it has a Content-Encoding. That is right only if the file is stored so.
	encoded bool
	// overwritable says that the server may go on sending a file that is written to after the headers have left.
	overwritable bool
	// plaintext says that it came from another machine over plain HTTP.
	plaintext bool
	// confirm asks whether the file has, as of now, the version and the encoding that the answer began with.
	confirm func(context.Context) error
	// confirmListed asks the same of the file's folder, which no cache answers for. asked is from before the last confirm.
	confirmListed func(ctx context.Context, asked time.Time) error
}

// An intake reads one answer into buf, and passes on each chunk as soon as nothing that follows could show it to be wrong.
type intake struct {
	*answer
	reader  *Reader
	dog     *watchdog
	buf     []byte
	arrived func(n int)
	passed  int  // bytes of buf
	doubted bool // only the vault can show that the file was not written to
}

// confirmEvery is how long the chunks of a slow answer may wait to be confirmed.
const confirmEvery = time.Second

var errAllLost = errors.New("it gave no length, so none of it can be kept")

// take reads the answer. unchecked says that no hash or seal will judge its bytes.
func (in *intake) take(ctx context.Context, unchecked bool) error {
	in.doubted = in.overwritable && unchecked
	switch {
	case in.unsized:
		return in.takeWhole(ctx)
	case in.doubted, in.encoded:
		return in.takeConfirmed(ctx)
	}
	return in.fill(in.pass)
}

// takeWhole passes nothing on until the answer has ended where its range does.
func (in *intake) takeWhole(ctx context.Context) error {
	err := in.fill(func(int) {})
	if err == nil {
		err = ends(in.dog.reader(in))
	}
	in.Close() // a server may allow each reader only one request at a time
	if in.encoded || err == nil && in.doubted {
		if refuted := in.ask(ctx); refuted != nil {
			return refuted
		}
	}
	if err != nil && !Fatal(err) {
		return fmt.Errorf("%w; %w", err, errAllLost)
	}
	if err == nil {
		in.pass(len(in.buf))
	}
	return err
}

// takeConfirmed passes on only what came before the file was last seen to have its version.
func (in *intake) takeConfirmed(ctx context.Context) error {
	var got atomic.Int64
	var cut error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		cut = in.fill(func(n int) { got.Store(int64(n)) })
	}()
	for over := false; !over; {
		select {
		case <-ended:
			over = true
		case <-time.After(confirmEvery):
		}
		if n := int(got.Load()); n > in.passed || over && in.encoded && n == 0 { // compression may be what cut it short
			if err := in.ask(ctx); err != nil {
				in.Close()
				<-ended
				return err
			}
			in.pass(n)
		}
	}
	return cut
}

// fill reads into buf, and says after each chunk how many bytes that has.
func (in *intake) fill(have func(n int)) error {
	body := in.dog.reader(in)
	for got := 0; got < len(in.buf); {
		n, err := io.ReadFull(body, in.buf[got:min(got+in.reader.ChunkSize, len(in.buf))])
		if err != nil {
			return fmt.Errorf("the vault's answer was cut off: %w", err)
		}
		got += n
		have(got)
	}
	return nil
}

func (in *intake) pass(to int) {
	for in.passed < to {
		n := min(in.reader.ChunkSize, to-in.passed)
		in.dog.offDuty(func() { in.arrived(n) })
		in.passed += n
	}
}

// ask confirms the answer. It outlasts refusals, since to give up would be to pay for the chunks again.
func (in *intake) ask(ctx context.Context) (err error) {
	in.dog.offDuty(func() {
		if in.doubted && in.confirmListed != nil {
			err = confirmBoth(ctx, in.reader.OnRetry, in.confirm, in.confirmListed)
		} else {
			err = Retry(ctx, in.reader.OnRetry, func() error { return in.confirm(ctx) })
		}
	})
	return err
}

var errTooLong = fmt.Errorf("%w: it sends more bytes than its Content-Range says; have the server, and any proxy, serve ranges as they are stored", ErrUnsupported)

func errCompressed(encoding string) error {
	return fmt.Errorf("%w: it sends ranges with the Content-Encoding %q, though the file has another; turn compression off in the server, and in any proxy", ErrUnsupported, encoding)
}

// ends reports an error unless r has nothing more.
func ends(r io.Reader) error {
	switch _, err := io.ReadFull(r, make([]byte, 1)); err {
	case io.EOF:
		return nil
	case nil:
		return errTooLong
	default:
		return fmt.Errorf("the vault's answer was cut off: %w", err)
	}
}

// errNotEmpty is for a file of no bytes that has a first one. No later read would show that, as none is made.
var errNotEmpty = fmt.Errorf("%w: its answer to HEAD says that the file is empty, but it is not; have the server give the file's own Content-Length", ErrUnsupported)
