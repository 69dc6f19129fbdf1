package store

import (
	"slices"

	"mete/internal/chmodwatch"
	"mete/internal/disk"
	"mete/internal/state"
)

// An agent has the kernel watch the copy in use, so that a file which is closed and then deleted comes back closed.
// A glimpse may not be the entry's last state, so it can only close.

// watchOf returns the watch on a copy, or nil. The caller holds the lock, unless o is nil.
func (o *Overrides) watchOf(out string) *chmodwatch.Watch {
	if o != nil {
		for _, w := range o.watches {
			if w.Top() == out {
				return w
			}
		}
	}
	return nil
}

// cover watches each folder of a copy that is in use, or is about to be. It keeps the watch on one other copy, which may still be in use.
func (o *Overrides) cover(out string, grants func(func(string, grant) bool)) error {
	if o == nil || !o.Live {
		return nil
	}
	w := o.watchOf(out)
	if w == nil {
		w = chmodwatch.New(out)
	}
	o.watches = append(slices.DeleteFunc(o.watches, func(other *chmodwatch.Watch) bool { return other == w }), w)
	o.keepWatches(2)
	return w.Cover(func(yield func(string) bool) {
		for name, g := range grants {
			if (g.Folder || name == "") && !yield(name) {
				return
			}
		}
	})
}

// Touched returns a function that reports whether an access in a copy may have changed since this call.
func (o *Overrides) Touched(out string) func() bool {
	defer o.lock()()
	w := o.watchOf(state.Located(out))
	before := w.News()
	return func() bool { return w == nil || w.News() != before }
}

func (o *Overrides) keepWatches(latest int) {
	for len(o.watches) > latest {
		o.watches[0].Close()
		o.watches = o.watches[1:]
	}
}

// Close ends the watches for good.
func (o *Overrides) Close() {
	defer o.lock()()
	o.Live = false
	o.keepWatches(0)
}

// closedBeforeItWent returns what the operator now allows an entry whose inode was changed and has gone, or nil if that is on record.
// now is whatever has the name, and allowed is what observe made of that.
func (c *standing) closedBeforeItWent(name string, g grant, last chmodwatch.Glimpse, now disk.Info, allowed *disk.Access) *disk.Access {
	if g.Unknown || last.ID != g.ID || now.ID == last.ID && now.Born == last.Born {
		return allowed
	}
	last.Access.ACL = disk.BeyondMode(last.Access.ACL)
	_, closed := c.weigh(name, g, g.Left, last.Access, nil, false)
	if closed == nil {
		return allowed
	} else if allowed != nil {
		*closed = narrowed(*allowed, *closed)
	}
	return closed
}
