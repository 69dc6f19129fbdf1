package node

import (
	"mete/internal/depot"
	"mete/internal/mesh"
	"mete/internal/store"
	"mete/internal/wire"
)

// A peer whose way from the vault is distrusted still reads only once what a sum or a seal will check. Should that go
// in mid-sync, a later job must not take those pieces. Where nobody lies they travel before they are checked, also to peers
// whose own way is safe. So the job is marked as exposed, here and at each peer that may get one, ahead of any piece.

// noteExposure comes before the node runs. A copy that is whole needs no mark, as its sums can be tried at once.
func (n *Node) noteExposure(st *store.Store, r *store.Recovered) {
	n.exposed = depot.Exposed(r.Records)
	for file := 0; file < len(n.job.Files) && n.cfg.ReadTwice && !n.exposed && len(r.Pieces) < n.job.Layout.Pieces(); file++ {
		if n.exposed = n.job.Files[file].Size > 0 && !n.job.Unguarded(file); n.exposed {
			depot.NoteExposed(st)
		}
	}
}

// tellExposure is for a new link, or a new mark. A host takes nothing from its visitor. The lock is held.
func (n *Node) tellExposure(l *mesh.Link) {
	if n.exposed && depot.SharesSums(n.job) && !(l.Visit && l.Dialed) {
		l.Send(&wire.Sums{Job: n.job.ID, Known: n.hearsay.known, More: true})
		l.Flush()
	}
}

// hearExposure takes another peer's mark, and passes it on.
func (n *Node) hearExposure() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.exposed || n.stopping || !depot.SharesSums(n.job) || n.done {
		return
	}
	n.exposed = true
	depot.NoteExposed(n.depot.Store)
	for _, l := range n.links {
		n.tellExposure(l)
	}
}
