package fetch

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/replica"
	"mete/internal/runner"
)

var errDamaged = errors.New("the disk lost part of the output while this peer lingered; the same command repairs it")

// target is a Fetch as a runner.Target. The copy goes to the output, until that is done.
type target struct{ *Fetch }

func (t target) Prepare(ctx context.Context, j *job.Job, p *runner.Place) error {
	if t.serving = !t.doneAt.IsZero(); t.serving {
		return t.moveToSecondCopy(ctx, j, p)
	}
	if t.Vet != nil {
		if err := t.Vet(j, t.runner.Listing); err != nil {
			return err
		}
	}
	t.failed = false // a job that failed under one seal is tried afresh under the next
	t.concluded.Store(false)
	p.Report = t.report
	return nil
}

func (t target) Begin(peer node.Config, inherited replica.Imported) error {
	inherited.WarnOfStrays(peer.Log)
	if err := t.pointers.Note(); err != nil { // a copy that is in place needs no room, and is served on a full disk
		peer.Log.Warn(err.Error())
	}
	if peer.StoredAs != peer.Job {
		return nil
	}
	return t.takeUpServed(peer)
}

func (t target) Check(context.Context) (time.Duration, error) { return runner.Never, nil }

// Commit has no copy to move, as the node publishes at the output itself.
func (t target) Commit(context.Context, string) error {
	t.forgetServed()
	return nil
}

// Recover notes what the failure shows of an output that was called done, and finds the second copy another place if it has no room.
func (t target) Recover(ctx context.Context, f runner.Failure) bool {
	unopened := f.Stage == runner.Inheriting && errors.As(f.Err, new(*fs.PathError))
	switch {
	case t.serving && ctx.Err() == nil && (disk.Full(f.Err) || unopened) && t.moveSecondCopy(f.Err):
		if f.FoundWrong {
			t.unfit = cmp.Or(t.unfit, errDamaged)
		}
		return true
	case f.Stage == runner.Serving && (!t.serving || f.FoundWrong):
		t.unfit = cmp.Or(t.unfit, errDamaged) // it was stopped in the midst of a repair
	case t.serving && f.FoundWrong:
		t.unfit = cmp.Or(t.unfit, errOutdated)
	}
	return false
}

// report passes on an event that is true of the output.
func (f *Fetch) report(e event.Event) {
	switch e.Event {
	case event.Done:
		if f.doneAt.IsZero() {
			f.doneAt, f.digest = time.Now(), e.Digest
		}
		f.concluded.Store(true)
	case event.Failed:
		f.failed = true
		f.concluded.Store(true)
	}
	if e.Event == event.Done || e.Event == event.Failed || e.Event == event.Waiting {
		f.tendOffer() // first, for whoever starts the next run on seeing the event
	}
	f.Peer.Report(e)
}
