package node

import (
	"mete/internal/depot"
	"mete/internal/mesh"
	"mete/internal/store"
	"mete/internal/wire"
)

// Where the path from the vault is distrusted, a peer reads data twice, unless a checksum or a seal will check it. If that
// checksum disappears in mid-sync, a later job must not trust the pieces that were read once. Where nobody lies, such pieces
// travel before they are checked, even to peers whose own path is safe. So the job is marked as read once, here and at
// every peer that may get a piece from here, ahead of any piece.

// markReadOnce sets the mark, if it is due, before the node runs. A complete copy needs none, as its checksums can be tried at once.
func (n *Node) markReadOnce(st *store.Store, r *store.Recovered) {
	n.readOnce = depot.Exposed(r.Records)
	for file := 0; file < len(n.job.Files) && n.cfg.ReadTwice && !n.readOnce && len(r.Pieces) < n.job.Layout.Pieces(); file++ {
		if n.readOnce = n.job.Files[file].Size > 0 && !n.job.Unguarded(file); n.readOnce {
			depot.NoteExposed(st)
		}
	}
}

// tellReadOnce sends the mark on a link, but not on an outbound visit, which gives no pieces. The lock is held.
func (n *Node) tellReadOnce(l *mesh.Link) {
	if n.readOnce && depot.SharesSums(n.job) && !(l.Visit && l.Dialed) {
		l.Send(&wire.Sums{Job: n.job.ID, Known: n.peerSums.known, More: true})
		l.Flush()
	}
}

// hearReadOnce takes another peer's mark, and passes it on.
func (n *Node) hearReadOnce() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.readOnce || n.stopping || !depot.SharesSums(n.job) || n.done {
		return
	}
	n.readOnce = true
	depot.NoteExposed(n.depot.Store)
	for _, l := range n.links {
		n.tellReadOnce(l)
	}
}
