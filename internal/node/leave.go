package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"time"

	"mete/internal/backoff"
	"mete/internal/protocol/step"
)

// This file carries out what package leave decides.

// PartingLimit is the longest that a finished peer stays, once it is told to stop, for its partners to call and hear that
// it has finished. It matters only within a round trip or two of done, or beside a partner that is silent. Only tests change it.
var PartingLimit = 3 * time.Second

// announceLeaving comes before the port closes, or they would wait for this peer as for one that is late. Agents wait for nobody.
func (n *Node) announceLeaving() {
	if n.cfg.Linger == Forever {
		return
	}
	n.step(step.Leaving{})
	for limit := time.After(PartingLimit); ; n.step(step.Tick{}) {
		select {
		case <-n.unneeded:
			return
		case <-limit:
			return
		case <-time.After(step.TickEvery):
		}
	}
}

// followDismissals tells the core who has left the roster, and so can no longer call. It names nobody if the roster
// has gained a member, since the wait for the old member then keeps this peer here for the one that takes its place.
func (n *Node) followDismissals() {
	for known := n.cfg.Roster; backoff.Sleep(n.ctx, time.Second) == nil; {
		latest := n.cfg.Access.Roster()
		if latest == known {
			continue
		}
		names := map[string]bool{} // a member with a new key is still waited for
		for _, p := range latest.Peers {
			names[p.Name] = true
		}
		var gone []int
		retired := n.cfg.Access.Retired(n.cfg.Key) // then nobody will answer it, or call it
		for member, p := range n.cfg.Roster.Peers {
			if !names[p.Name] || retired {
				gone = append(gone, member)
			}
		}
		if known = latest; len(latest.Peers)+len(gone) > len(n.cfg.Roster.Peers) && !retired {
			gone = nil
		}
		n.step(step.Dismissed{Members: gone})
	}
}

// closeLinks lets the last messages to partners and neighbours out, which closing the mesh alone would drop. The lock is held.
func (n *Node) closeLinks() {
	for _, l := range n.links {
		if l.HasLastWord() {
			l.Close()
		}
	}
}

func (n *Node) flush() {
	n.pieces.SyncOrStop()
	n.step(step.Flushed{})
}

// onFleetDone ends a run that was only waiting for others. The lock is held.
func (n *Node) onFleetDone() {
	close(n.unneeded)
	if n.failure != nil {
		n.stop(n.failure)
	} else if n.cfg.Linger == UntilFleetDone {
		n.workers.Go(func() {
			if n.loans.stayForBorrowers(); n.staysForKin() && !n.outputHasGone() {
				n.onlyKinLeft.Store(true)
			} else {
				n.leave()
			}
		})
	}
}

// outputHasGone reports whether the finished output has been moved or deleted. Another job could then serve only what it had bought again.
func (n *Node) outputHasGone() bool {
	_, err := os.Stat(cmp.Or(n.cfg.StandsFor, n.cfg.Out))
	return errors.Is(err, fs.ErrNotExist)
}

// leave stops the node, but not while it is repairing its copy, unless that has come to a halt.
func (n *Node) leave() {
	for n.ctx.Err() == nil {
		n.publishing <- struct{}{} // so that done has been said in full
		n.mu.Lock()
		idle := n.piecesIntact()
		n.mu.Unlock()
		if s := n.Status(); idle || s.Waiting != "" || s.Failed != "" {
			n.stop(errFinished)
		}
		<-n.publishing
		select {
		case <-n.ctx.Done():
		case <-time.After(20 * time.Millisecond):
		}
	}
}
