package protocol

import (
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// nearPushes is how many near neighbours are sent a piece that is new to the region.
const nearPushes = 2

// push sends a piece unasked while nobody near can have it: its reader to each
// importer, and reader and importer to a few neighbours. The rest pull it.
func (p *Peer) push(i int) {
	read := p.pulls.fresh.Has(i)
	if p.job.Rule != job.Crash || p.uplink.limit > 0 || !read && !p.pulls.imported.Has(i) {
		return
	}
	links, near := p.mesh.links, 0
	p.pulls.pushes++
	for n := range links {
		l := links[(n+p.pulls.pushes*nearPushes)%len(links)]
		switch {
		case !l.briefed || l.thin || l.have.Has(i) || l.pushed.Has(i):
			continue
		case l.distance != far && near < nearPushes:
			near++
		case !l.offers.exporting || !read:
			continue
		}
		for _, twin := range links {
			if twin.peer == l.peer {
				twin.pushed.Add(i)
			}
		}
		p.sendPiece(l, i)
	}
}

func (p *Peer) onPushed(l *link, m *wire.Piece, root dataset.Hash) bool {
	i := m.Index
	if i >= p.pieces.count || len(m.Data) != p.job.Layout.Piece(i).Size {
		return false
	}
	if wire.CheckOf(root) == m.Check {
		l.have.Add(i)
		p.take(l, i, root, m.Data)
	}
	return true
}
