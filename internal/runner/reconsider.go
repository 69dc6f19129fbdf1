package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mete/internal/backoff"
	"mete/internal/node"
	"mete/internal/source"
)

// A listing may rest on a sample, or on an answer that the source has remembered. If that was wrong, the peer has another job
// than those that know better, or its own read contradicts its job. It then has the source ask the vault again.

// firstReconsidered is how long a peer waits beside another job before it does so. The gaps then double, so liars can prompt only a few rounds.
const firstReconsidered = 10 * time.Second

var errMisdescribed = fmt.Errorf("%w: it now describes some object otherwise than when this sync began; run again to sync that", source.ErrChanged)

// misdescribed reports whether another look at the vault would find something that the last one missed.
func (t *try) misdescribed(ctx context.Context) bool {
	reconsider := t.Peer.Source.Traits().Reconsider
	return reconsider != nil && reconsider(ctx, t.peer.Job.Files)
}

// awaitMisdescribed returns true once that is so for a node that waits and has met another job, and false when ctx ends.
func (t *try) awaitMisdescribed(ctx context.Context, n *node.Node, events *events) bool {
	for gap := firstReconsidered; t.Peer.Source.Traits().Reconsider != nil && backoff.Sleep(ctx, gap) == nil; {
		if !events.metStranger.Load() || events.wasDone.Load() || n.Status().Waiting == "" {
			continue
		} else if t.misdescribed(ctx) {
			return true
		}
		gap = backoff.Doubled(gap, Never, 1)
	}
	return false
}

// correct follows a node that has ended with err. If only the vault's description was at fault, a Run that follows the vault moves on to the job
// that the right one makes. Any other Run fails as for a change, and its caller looks again.
func (t *try) correct(ctx context.Context, found *findings, err error) {
	if *found != (findings{}) || !errors.Is(err, errMisdescribed) && !(errors.Is(err, source.ErrChanged) && t.misdescribed(ctx)) || !t.Follow {
		return
	}
	if l, err := t.Look(ctx); err == nil && t.hasSameETags(l) {
		if resolved, err := t.Resolve(ctx, l); err == nil && resolved.Job.ID != t.peer.Job.ID {
			found.rewritten = &l
		}
	}
}
