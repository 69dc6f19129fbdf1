package node

import (
	"cmp"
	"errors"
	"time"

	"mete/internal/event"
	"mete/internal/protocol/step"
	"mete/internal/state"
)

// minFailedLinger is the shortest Linger for a peer that has found the hash wrong.
const minFailedLinger = 5 * time.Second

// errFinished stops a node that has nothing more to do.
var errFinished = errors.New("finished")

// finish publishes the output, and reports done.
func (n *Node) finish() {
	n.publishing <- struct{}{}
	defer func() { <-n.publishing }()
	n.exchange.Retire()
	published, ok := n.pieces.Publish()
	if !ok {
		return
	}
	n.step(step.Published{})
	n.mu.Lock()
	done := !n.done && n.failure == nil && n.core.Status().Complete
	if done {
		n.done = true
		n.reportedBytes += n.cfg.Meter.Bytes.Swap(0)
	}
	n.mu.Unlock()
	if !done {
		return
	}
	n.forgetSeedAge()
	n.endBilling()
	n.sums.ForgetSpoilt()
	n.cfg.NoteDone(n.cfg.Out)
	if !n.stillHoldsOutput() { // last, as any call to a shared disk may stall until another machine has taken over
		return
	}
	s, t := n.Status(), n.exchange.Totals()
	n.report(event.Event{Event: event.Done, Digest: published.Digest.String(), Job: n.jobName(), Reads: s.Reads, ReadBytes: s.ReadBytes,
		ReusedBytes: s.ReusedBytes, RecalledBytes: max(published.KeptBytes-n.cfg.Recut, 0),
		MovedBytes: s.MovedBytes, CopiedBytes: t.Copied, DecompressedBytes: t.Decompressed, OldestCheck: published.Oldest.Round(time.Millisecond).Seconds()})
	if n.cfg.Linger >= 0 {
		n.after(n.cfg.Linger, n.leave)
	}
}

// stillHoldsOutput fails the run if it has lost the output's lock, since it then cannot tell what is there.
func (n *Node) stillHoldsOutput() bool {
	folder, err := state.FolderOf(nil, n.cfg.Out)
	if err = cmp.Or(err, folder.CheckLock()); err != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.done = false
		n.fail(step.Fail{Err: err})
	}
	return err == nil
}

// fail reports at once that the job cannot succeed. If the other peers need this one's pieces
// to find that out too, it lingers as if it were done. The lock is held.
func (n *Node) fail(e step.Fail) {
	if e.Stay {
		e.Err = MismatchError{Err: n.explainRemembered(e.Err)}
	}
	n.failure = e.Err
	if !e.Stay {
		n.stop(e.Err)
		return
	}
	n.workers.Go(func() {
		n.pieces.SyncOrStop()
		n.cfg.Log.Error("the job cannot succeed; serving until the other peers know that too", "err", e.Err)
		n.report(event.Event{Event: event.Failed, Reason: e.Err.Error()})
	})
	if n.cfg.Linger == Forever { // an agent must get to try again, though some peer is down for good
		n.endTry(e.Err, func() bool { return true })
	} else if n.cfg.Linger != UntilFleetDone {
		n.after(max(n.cfg.Linger, minFailedLinger), func() { n.stop(e.Err) })
	}
}

// endTry stops an agent's node after its FailedLinger, if it is still stuck then. The other agents end their tries too,
// so a node that stayed would wait for them in vain, and spoil their next try with its bytes. stuck is called under the lock.
func (n *Node) endTry(why error, stuck func() bool) {
	stay := max(n.cfg.FailedLinger, minFailedLinger)
	n.after(stay, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if !n.stopping && stuck() {
			n.failure = MismatchError{Err: why, Rest: stay}
			n.stop(why)
		}
	})
}
