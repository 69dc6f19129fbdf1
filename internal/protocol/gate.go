package protocol

import (
	"maps"

	"mete/internal/bitset"
	"mete/internal/quorum"
)

// The gate says how much may be read, from this peer's own progress alone.
//
// Beyond a fixed credit, a peer reads at rank j only once it lacks no more
// pieces than f faulty peers could leave unsettled after ranks 0 to j-1. So
// when hints are wrong, the bill still shrinks geometrically from rank to rank.
type gate struct {
	// lacking pieces are not held, or are provisional and short of their depth.
	lacking bitset.Set
	byDepth map[int]*quorum.Gate
	// ranks is how many ranks are open, for each depth that some file is at.
	ranks map[int]int
	// quorumCredit is what a night with all f silent costs, in chunks.
	quorumCredit float64
}

// updateGate reports whether the open ranks have changed.
func (p *Peer) updateGate() bool {
	lacking := map[int]int{}
	for n := range p.files.list {
		f := &p.files.list[n]
		lacking[f.depth] += p.gate.lacking.Count(f.first, f.end)
	}
	ranks := map[int]int{}
	for depth, n := range lacking {
		ranks[depth] = p.gateFor(depth).Ranks(n)
	}
	changed := !maps.Equal(ranks, p.gate.ranks)
	p.gate.ranks = ranks
	return changed
}

func (p *Peer) gateFor(depth int) *quorum.Gate {
	if g := p.gate.byDepth[depth]; g != nil {
		return g
	}
	j, pieces := p.job, 1
	for _, f := range p.files.list {
		if (f.depth == byQuorum) == (depth == byQuorum) {
			pieces += f.end - f.first
		}
	}
	var g *quorum.Gate
	if depth == byQuorum {
		g = quorum.QuorumGate(p.ledger.Table, j.Peers, j.Faulty, pieces)
	} else {
		g = quorum.DepthGate(j.Peers, j.Faulty, pieces, depth)
	}
	p.gate.byDepth[depth] = g
	return g
}

// credit is how many chunks may be read on the strength of hints alone.
func (p *Peer) credit() float64 {
	return float64(p.files.deepest)*creditShares*p.job.Share() + p.gate.quorumCredit + float64(p.job.PieceChunks)
}

func (p *Peer) initGate() {
	j := p.job
	p.gate.byDepth = map[int]*quorum.Gate{}
	var chunks int64
	for n := range j.Files {
		if j.ByQuorum(n) {
			chunks += (j.Files[n].Size + int64(j.ChunkSize) - 1) / int64(j.ChunkSize)
		}
	}
	if chunks == 0 {
		return
	}
	// The prefix in which the expected number of peers that answer makes a quorum.
	readers, answering := 1, float64(j.Peers-j.Faulty)/float64(j.Peers)
	for readers < j.Peers && float64(readers)*answering < float64(p.ledger.Table.Need(readers)) {
		readers++
	}
	p.gate.quorumCredit = 1.1 * float64(readers) * float64(chunks) / float64(j.Peers)
}

// permits reports whether a read at this rank may start now.
func (p *Peer) permits(depth, rank, chunks int) bool {
	onCredit := !p.hints.cutOff && float64(p.reader.spent-p.reader.spotReads+int64(chunks)) <= p.credit()
	return rank < p.gate.ranks[depth] || onCredit
}
