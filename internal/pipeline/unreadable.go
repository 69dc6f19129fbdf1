package pipeline

import (
	"errors"
	"fmt"
	"time"

	"mete/internal/store"
)

// An error is not damage. A piece is given up only if its bytes are wrong or gone, or if it
// stays unreadable while others can be read. Anything else drops nothing.

const (
	// rereadDelay is how long a piece must stay unreadable. It also bounds how fast
	// an outage of only part of a disk can have pieces given up.
	rereadDelay = time.Second
	// rereads is how often it must then fail, each time just before another piece is read.
	rereads = 3
)

// readPatiently repeats a read of a piece until that tells something. It returns nil, or
// an error that wraps store.ErrLost, or any other once the node is stopping.
func (d *Disk) readPatiently(piece int, read func() error) error {
	for {
		err := read()
		if errors.Is(err, store.ErrUnreadable) {
			err = d.reread(piece, read)
		}
		if err == nil || errors.Is(err, store.ErrLost) || !d.outlast(err) {
			return err
		}
	}
}

func (d *Disk) reread(piece int, read func() error) (err error) {
	if !d.pause(rereadDelay) {
		return d.ctx.Err()
	}
	for range rereads {
		if err = read(); !errors.Is(err, store.ErrUnreadable) {
			return err
		}
		if !d.depot.Answers(piece) {
			return fmt.Errorf("the disk gives back none of the copy; check it, then run mete again, which keeps all that is saved. "+
				"To fetch a file again that is beyond reading, delete it: %w", err)
		}
	}
	return fmt.Errorf("%w: %w", store.ErrLost, err)
}

// outlast handles an I/O error that does not show damage, and reports whether to try the read again. Before done it
// stops the run. After done it waits instead: the peer would exit with status 0, and the fleet may still need it.
func (d *Disk) outlast(err error) (again bool) {
	if !d.host.Done() || d.ctx.Err() != nil {
		d.host.Stop(err)
		return false
	}
	d.cfg.Log.Warn("can't read the copy; trying again", "err", err)
	return d.pause(rereadDelay)
}
