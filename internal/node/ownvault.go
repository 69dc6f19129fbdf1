package node

import (
	"context"
	"io/fs"
	"sync"
	"sync/atomic"

	"mete/internal/depot"
	"mete/internal/mesh"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Under --seal a peer asks a web server for modes only if it knows the server to be 'mete vault', which the answer
// to any read shows. A peer that reads nothing cannot see that. So a peer that knows tells every link, ahead of any piece.
// The receiver takes no mode from the sender, and asks the vault itself. A false word therefore costs it one request for each sync.

// ownVault is what a node knows of that.
type ownVault struct {
	known *atomic.Bool // nil if the store would never ask
	noted sync.Once
}

func (v *ownVault) isKnown() bool { return v.known != nil && v.known.Load() }

// openOwnVault returns a policy under which the store asks the vault if other peers have said that it may.
// An agent goes on asking after the job has ended, so the question refers to no part of the node.
func (n *Node) openOwnVault(p depot.Policy) depot.Policy {
	if ask := p.LateModes; ask != nil {
		told, warned, log := new(atomic.Bool), new(sync.Once), n.cfg.Log
		told.Store(p.KnowsOwnVault(n.cfg.Out))
		n.ownVault.known = told
		p.LateModes = func(ctx context.Context, known bool) (map[string]fs.FileMode, error) {
			modes, err := ask(ctx, known || told.Load())
			if err != nil && ctx.Err() == nil {
				warned.Do(func() {
					log.Warn("the vault does not say who may read the files, so a new copy stays closed to other users until it does; "+
						"an agent keeps asking, and get asks when it next runs", "err", err)
				})
			}
			return modes, err
		}
	}
	return p
}

// watchForOwnVault comes before the core can offer what a read has brought. The lock is held.
func (n *Node) watchForOwnVault(e step.Event) {
	if _, read := e.(step.PieceRead); read && !n.ownVault.isKnown() && n.cfg.Policy.LateModes != nil && n.cfg.Source.Traits().OwnVault {
		n.learnOwnVault()
	}
}

// learnOwnVault passes the news on. The lock is held.
func (n *Node) learnOwnVault() {
	if n.ownVault.known == nil || n.ownVault.known.Swap(true) {
		return
	}
	for _, l := range n.links {
		n.tellOwnVault(l)
	}
}

// tellOwnVault skips the visits that this peer makes, on which it sends no pieces. The lock is held.
func (n *Node) tellOwnVault(l *mesh.Link) {
	if n.ownVault.isKnown() && !(l.Visit && l.Dialed) {
		l.Send(&wire.OwnVault{})
		l.Flush()
	}
}

// saveOwnVault comes before each sync, since a later run may publish the saved pieces without meeting any peer.
func (n *Node) saveOwnVault() {
	if n.ownVault.isKnown() {
		n.ownVault.noted.Do(func() { n.cfg.Policy.NoteOwnVault(n.cfg.Out) })
	}
}
