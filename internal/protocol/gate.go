package protocol

import (
	"maps"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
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
	ranks  map[int]int
	credit Credit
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

// A Credit is what a peer may read on the strength of hints alone.
type Credit struct{ fixed, perDepth float64 }

// NewCredit returns the credit of each peer of a job.
func NewCredit(j *job.Job, t *quorum.Table) Credit {
	var chunks int64
	for n := range j.Files {
		if j.ByQuorum(n) {
			chunks += dataset.CountChunks(j.Files[n:n+1], j.ChunkSize)
		}
	}
	// Those cost most with all f silent: the prefix in which the expected
	// number of peers that answer makes a quorum.
	readers, answering := 1, float64(j.Peers-j.Faulty)/float64(j.Peers)
	for readers < j.Peers && float64(readers)*answering < float64(t.Need(readers)) {
		readers++
	}
	silent := 1.1 * float64(readers) * float64(chunks) / float64(j.Peers)
	return Credit{fixed: silent + float64(j.PieceChunks), perDepth: creditShares * j.Share()}
}

// Chunks is the credit of a peer whose deepest file is at this depth.
func (c Credit) Chunks(depth int) float64 { return c.fixed + float64(depth)*c.perDepth }

func (p *Peer) credit() float64 { return p.gate.credit.Chunks(p.files.deepest) }

func (p *Peer) initGate() {
	p.gate.byDepth, p.gate.credit = map[int]*quorum.Gate{}, NewCredit(p.job, p.ledger.Table)
}

// permits reports whether a read at this rank may start now.
func (p *Peer) permits(depth, rank, chunks int) bool {
	onCredit := p.now >= p.hints.rejoining && float64(p.reader.spent-p.reader.spotReads+int64(chunks)) <= p.credit()
	return rank < p.gate.ranks[depth] || onCredit
}
