package node

import (
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
)

const diskIsSlow = "the disk is slow to write or sync; this peer reads no more from the vault until that ends"

// whyWaiting corrects the core's reason for a wait, if it has one. The core takes any read that has not ended to be with the vault.
func (n *Node) whyWaiting(reason string) string {
	if reason != "" && n.reads.HeldByDisk() {
		return diskIsSlow
	}
	if reason != "" && n.cfg.Access.Retired(n.cfg.Key) {
		return "this peer's key is no longer on the roster, so the others refuse it; restart it with the key that the roster has for it"
	}
	if reason != "" && n.loans.apart.Load() {
		reason = "no node that it has reached keeps this release, or the files of it that are missing here; " + reason
	}
	if reason != "" && len(n.cfg.Network.Join) > 0 {
		if port, lacks := n.mesh.Host().LacksPort(); lacks {
			reason += "; port " + port + " is not free on this machine, so others cannot find this node through --join until it is"
		}
	}
	if trouble := n.cfg.Access.Trouble(); reason != "" && trouble != "" && n.cfg.Follows() {
		return reason + "; " + trouble
	}
	return reason
}

// reportWait says why the node waits. The core gives each reason only once. So if a slow disk is named
// in its place, the reason follows once the disk has kept up for a second, provided that it still holds.
func (n *Node) reportWait(reason string, holds func() bool) {
	said := n.whyWaiting(reason)
	n.report(event.Event{Event: event.Waiting, Reason: said})
	for last := said; said == diskIsSlow; {
		select {
		case <-time.After(time.Second):
		case <-n.ctx.Done():
			return
		}
		now := n.whyWaiting(reason)
		if !holds() {
			return
		} else if now != diskIsSlow && last != diskIsSlow {
			n.report(event.Event{Event: event.Waiting, Reason: now})
			return
		}
		last = now
	}
}

func (n *Node) waitsFor(reason string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Status().Waiting == reason
}

// unseenDeparture is how long a node takes missing peers to be late. They may also have failed before it could meet them.
const unseenDeparture = time.Minute

// awaitDeparture returns true once the peers that a wait is for may have exited, and false if that wait ends first.
func (n *Node) awaitDeparture(reason string, began time.Time) bool {
	for {
		n.mu.Lock()
		s := n.core.Status()
		n.mu.Unlock()
		if s.Waiting != reason || s.Departed > 0 || time.Since(began) >= unseenDeparture {
			return s.Waiting == reason
		} else if backoff.Sleep(n.ctx, time.Second) != nil {
			return false
		}
	}
}
