package pipeline

import (
	"slices"
	"time"

	"mete/internal/digest"
	"mete/internal/protocol/step"
)

// This file holds the copy as stored against what the core accepted. The core knows
// nothing of it: it hears that a piece is Unreadable, looks for itself, and repairs it.

// check reads back a piece that should hold data, and then gives the core the event
// that says it is there. The last piece waits for a look at the whole copy: once it is
// in, the copy is published, and the peers that could repair this one may leave.
func (d *Disk) check(piece int, data []byte, there step.Event) {
	wrong, last := d.checker.Add(piece, data)
	if last {
		wrong = d.checker.Sweep(d.ctx, false)
	}
	d.warn(wrong)
	d.doubt(wrong)
	d.host.Step(there)
	if slices.Contains(wrong, piece) {
		d.doubt([]int{piece}) // the core did not hold it yet
	}
}

// confirm returns the digest of the copy, unless that is no longer complete.
func (d *Disk) confirm(published bool) (sum digest.Sum, ok bool) {
	for d.ctx.Err() == nil {
		wrong := d.checker.Sweep(d.ctx, published)
		if sum, ok = d.checker.Digest(); ok {
			return sum, true
		}
		d.warn(wrong)
		d.doubt(wrong)
		// The core either drops a piece, and says Complete again later, or finds it sound.
		time.Sleep(20 * time.Millisecond)
		if !d.host.Complete() {
			break
		}
	}
	return sum, false
}

func (d *Disk) doubt(pieces []int) {
	for _, piece := range pieces {
		d.doubted.Store(true)
		d.host.Step(step.Unreadable{Piece: piece})
	}
}

func (d *Disk) warn(wrong []int) {
	wrong = slices.DeleteFunc(slices.Clone(wrong), func(piece int) bool { return !d.checker.Spoilt(piece) })
	if len(wrong) > 0 {
		at := d.job.Layout.Piece(wrong[0])
		d.cfg.Log.Warn("the disk has other bytes than were written; fetching them again",
			"pieces", len(wrong), "file", d.depot.Path(at.File), "offset", at.Offset)
	}
}
