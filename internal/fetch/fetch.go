// Package fetch makes one copy of one version, as 'mete get' does.
//
// That is usually one job. But a seal is part of a job's name, so one that
// arrives late would split the fleet into those who saw it and those who did not.
// A peer that meets another job therefore asks the vault about the seal again, and
// if that has changed, moves to the new job with all that it has saved.
package fetch

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/replica"
	"mete/internal/source"
	"mete/internal/store"
)

// leastGap is the shortest time between two questions about the seal.
const leastGap = time.Second

// Config describes a fetch. The caller holds the output's store.Lock.
type Config struct {
	Peer  node.Config // all but its job
	Terms node.Terms
	// Start makes each job's node. The function that it returns is called once the node has stopped.
	Start func(node.Config) (*node.Node, func(), error)
}

type fetch struct {
	Config
	listing  node.Listing
	sealFile dataset.File // as last seen, which may be since the listing
	doneAt   time.Time    // when done was first said, under any job
}

// Run works until the copy is done and the peer has lingered, or it fails, or ctx
// ends. It returns nil if the output is complete.
func Run(ctx context.Context, cfg Config) (err error) {
	f := &fetch{Config: cfg}
	if f.listing, err = f.look(ctx); err != nil {
		return err
	}
	for {
		next, err := f.run(ctx)
		if next == nil && !f.doneAt.IsZero() && ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return nil // the copy stands; the new job was for the others' sake
		} else if next == nil {
			return err
		}
		f.listing = *next
		f.Peer.Log.Info("the seal has changed; joining the peers that have seen that")
		if linger := f.Peer.Linger; !f.doneAt.IsZero() && linger != node.UntilFleetDone {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, linger-time.Since(f.doneAt))
			defer cancel()
		}
	}
}

func (f *fetch) look(ctx context.Context) (node.Listing, error) {
	l, err := node.Look(ctx, f.Peer.Source, f.Terms, f.Peer.Out, f.Peer.Log)
	if err == nil {
		f.sealFile = l.SealFile
	}
	return l, err
}

// run works on the listing's job. It returns the next listing, if another takes its place.
func (f *fetch) run(ctx context.Context) (next *node.Listing, err error) {
	peer := f.Peer
	for _, warning := range f.listing.Warnings {
		peer.Log.Warn(warning)
	}
	if peer.Resolved, err = node.Resolve(ctx, peer.Source, f.listing, f.Terms, peer.Roster, peer.Out); err != nil {
		return nil, err
	}
	began := time.Now()
	peer.Policy.SetAside = node.ReportAside(peer.Report)
	estate, err := carryOver(ctx, peer.Out, peer.Job, peer.Policy)
	if err != nil {
		return nil, err
	}
	peer.Legacy = estate.Legacy
	peer.Patience += time.Since(began) // the others may be doing the same

	peer.Base = peer.Out
	strangers := make(chan struct{}, 1)
	peer.Report = func(e node.Event) {
		f.Peer.Report(e)
		switch {
		case e.Event == "done" && f.doneAt.IsZero():
			f.doneAt = time.Now()
			_ = replica.Forget(peer.Out) // or else the next run does
		case e.Event == "mismatch" && len(strangers) == 0:
			strangers <- struct{}{}
		}
	}
	n, stopped, err := f.Start(peer)
	if err != nil {
		return nil, err
	}
	defer stopped()

	running, stop := context.WithCancel(ctx)
	found := make(chan *node.Listing)
	go func() {
		next := f.watch(running, peer.Job, strangers)
		stop()
		found <- next
	}()
	err = n.Run(running)
	finished := err == nil && running.Err() == nil
	stop()
	if next = <-found; next == nil && errors.Is(err, source.ErrChanged) {
		next = f.resealed(ctx, peer.Job) // it may be only the seal that changed in mid-read
	}
	if next == nil || finished {
		return nil, err
	}
	return next, node.CarryReads(peer.Out, n.Status().Reads)
}

// watch returns the listing of a job that is to replace j, or nil when ctx ends.
//
// A stranger's word is never believed: it only prompts one small request. The core
// reports each peer once, so liars can prompt one each. After that the gaps double,
// for a seal that the stranger's cache shows sooner than this peer's.
func (f *fetch) watch(ctx context.Context, j *job.Job, strangers <-chan struct{}) *node.Listing {
	var again <-chan time.Time
	for gap := leastGap; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-strangers:
		case <-again:
			again = nil
			gap *= 2
		}
		if next := f.resealed(ctx, j); next != nil {
			return next
		}
		if again == nil {
			again = time.After(gap)
		}
		select {
		case <-ctx.Done():
		case <-time.After(leastGap):
		}
	}
}

// resealed returns a new listing if the data is as it was, but its seal makes another job than j.
func (f *fetch) resealed(ctx context.Context, j *job.Job) *node.Listing {
	if now, _, err := f.Peer.Source.Seal(ctx); err != nil || now == f.sealFile {
		return nil
	}
	l, err := f.look(ctx)
	if err != nil || l.Data != f.listing.Data {
		return nil
	}
	r, err := node.Resolve(ctx, f.Peer.Source, l, f.Terms, f.Peer.Roster, f.Peer.Out)
	if err != nil || r.Job.ID == j.ID {
		return nil
	}
	return &l
}

// carryOver gives j what it can use of the output's earlier jobs. Opening j clears their
// state. So the record of the published copy is put by first, and the files of an unfinished
// one go by way of a second output. A crash leaves both for the next run to go on from.
func carryOver(ctx context.Context, out string, j *job.Job, p store.Policy) (estate replica.Estate, err error) {
	folder := filepath.Join(store.StateDir(out), "earlier")
	aside := filepath.Join(folder, "copy")
	if last, err := replica.Open(out); err == nil && last.Job.ID != j.ID {
		if err := putBy(ctx, last, aside); err != nil {
			return estate, err
		}
	} else if err == nil && last.Published {
		return estate, replica.Forget(out)
	}
	unfinished, _ := replica.Open(aside)
	var donors []*replica.Replica
	for _, donor := range []*replica.Replica{replica.Recall(out), unfinished} {
		if donor != nil {
			donor.Linkable = true // it is about to go
			donors = append(donors, donor)
		}
	}
	if len(donors) > 0 {
		if estate, err = replica.Inherit(ctx, out, j, p, donors); err != nil {
			return estate, err
		}
	}
	replica.Unlinking(out, func() { err = os.RemoveAll(folder) })
	return estate, err
}

func putBy(ctx context.Context, last *replica.Replica, aside string) error {
	if err := last.Reclaim(ctx); err != nil { // while its hashes are still on record
		return err
	}
	if last.Published {
		return last.Remember()
	}
	last.Linkable = true
	_, err := replica.Inherit(ctx, aside, last.Job, store.Policy{}, []*replica.Replica{last})
	return err
}
