package node

import (
	"errors"
	"fmt"
	"time"

	"mete/internal/store"
)

// An error is not damage. A piece is given up only if its bytes are wrong or gone, or if it
// stays unreadable while others can be read. Anything else drops nothing.

const (
	// hiccup is how long a piece must stay unreadable. It also bounds how fast
	// an outage of only part of a disk can have pieces given up.
	hiccup = time.Second
	// secondLooks is how often it must then fail, each time just before another piece is read.
	secondLooks = 3
)

// insist repeats a read of a piece until that tells something. It returns nil, or
// an error that wraps store.ErrLost, or any other once the node is stopping.
func (d *disk) insist(piece int, read func() error) error {
	for {
		err := read()
		if errors.Is(err, store.ErrUnreadable) {
			err = d.lookAgain(piece, read)
		}
		if err == nil || errors.Is(err, store.ErrLost) || !d.outlast(err) {
			return err
		}
	}
}

func (d *disk) lookAgain(piece int, read func() error) (err error) {
	if !d.node.pause(hiccup) {
		return d.node.ctx.Err()
	}
	for range secondLooks {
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

// outlast follows an error that says nothing of the data. It stops a node that has work to do. One that
// is done would leave with status 0, and the fleet may still need it, so that waits and tries again.
func (d *disk) outlast(err error) (again bool) {
	n := d.node
	n.mu.Lock()
	done := n.done
	n.mu.Unlock()
	if !done || n.ctx.Err() != nil {
		n.stop(err)
		return false
	}
	n.cfg.Log.Warn("can't read the copy; trying again", "err", err)
	return n.pause(hiccup)
}

// pause reports whether the node is still running after it.
func (n *Node) pause(wait time.Duration) bool {
	select {
	case <-n.ctx.Done():
		return false
	case <-time.After(wait):
		return true
	}
}
