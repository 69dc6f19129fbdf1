package protocol

import (
	"slices"

	"mete/internal/bitset"
	"mete/internal/wire"
)

// A peer with a thin uplink cannot afford to send what it read to several
// neighbours and to every region. It offers each such piece as fresh to one
// near neighbour only, its courier, which exports it as if it had read it.
// Its plain offers stand, so a piece that a courier loses is still to be had.

// courier reports whether a neighbour could take a thin peer's pieces further.
func (l *link) courier() bool { return l.briefed && l.distance != far && !l.thin && !l.finished }

// carry takes on a piece that a thin neighbour entrusted, and gives it a receipt.
func (p *Peer) carry(l *link, i int) {
	if p.pieces.unsealed.Has(i) {
		return
	}
	p.send(l, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
	// A liar could call anything its own, to run up the bill between regions.
	if !p.job.Declaration.Byzantine || p.order.First(i) == l.peer {
		p.export(i)
	}
}

// setThin withdraws the fresh offers from all neighbours, or makes them again.
func (p *Peer) setThin(thin bool) {
	u := &p.uplink
	if u.thin == thin {
		return
	}
	u.thin = thin
	for _, l := range p.mesh.links {
		p.takeBack(l)
	}
	unsent := u.unsent
	if u.unsent = nil; thin {
		u.unsent = slices.Collect(p.pulls.fresh.All())
		unsent = slices.AppendSeq(slices.Clone(u.unsent), p.pulls.imported.All())
		p.pulls.imported = bitset.New(p.pieces.count)
	}
	for _, l := range p.mesh.links {
		if !l.greeted {
			continue
		}
		p.pulse(l, nil)
		if !thin {
			for _, i := range unsent {
				p.queueOffer(l, i)
			}
		} else if l.offers.wide || l.offers.exporting {
			p.sendHave(l, unsent, false)
		}
	}
}

// entrust keeps each courier supplied with a few pieces, so the quick carry more.
func (p *Peer) entrust() {
	u := &p.uplink
	if !u.thin {
		return
	}
	few := 2 + int(u.limit)/4/p.job.Layout.PieceSize()
	for _, l := range p.mesh.links {
		o := &l.offers
		o.entrusted = slices.DeleteFunc(o.entrusted, l.have.Has)
		if !l.courier() || len(o.entrusted) > 0 && len(o.owed) == 0 && p.now-o.carried > stuckAfter {
			p.takeBack(l)
			continue
		}
		for n := len(u.unsent); n > 0 && len(o.entrusted) < few; n-- {
			i := u.unsent[0]
			if u.unsent = u.unsent[1:]; !p.pieces.held.Has(i) || p.pieces.unsealed.Has(i) {
				u.unsent = append(u.unsent, i)
				continue
			}
			p.send(l, &wire.Have{Fresh: true, Runs: []wire.Run{{From: i, To: i + 1}}})
			o.entrusted, o.carried = append(o.entrusted, i), p.now
		}
	}
}

// swamped reports whether sending even one copy would hold up the fleet. The peer
// then lets itself be suspected, so that the next readers share out its part.
func (p *Peer) swamped() bool {
	u := &p.uplink
	if !u.thin || p.job.Rule.Signed() {
		return false
	}
	left := p.secondsLeft() - p.trailsBy() // it is the others who would wait
	backlog := len(u.unsent) + len(p.reader.queue)
	for _, l := range p.mesh.links {
		backlog += len(l.offers.entrusted)
	}
	return float64(backlog*p.job.Layout.PieceSize()) > u.limit*max(left, 0)
}

func (p *Peer) takeBack(l *link) {
	p.uplink.unsent, l.offers.entrusted = append(p.uplink.unsent, l.offers.entrusted...), nil
}
