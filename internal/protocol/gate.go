package protocol

import (
	"maps"
	"slices"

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
	byClass map[int]*quorum.Gate // made when first needed
	// ranks is how many ranks are open, for each class that some file is in.
	ranks map[int]int
	// shaky is the same for the pieces that are only shaky, as if those lacked too.
	shaky map[int]int
	// shallow is the same by depth, for the pieces that fall short even of that. See openRanks.
	shallow []int
	credit  Credit
}

// ofSeal is the class of the seal's table. No piece can be pulled without its page
// of that, so a gate shared with the data could wait on pieces that wait on it.
const ofSeal = -1

// class says which gate a file is behind: that of its depth, or the seal's own.
func (f *file) class() int {
	if f.seal {
		return ofSeal
	}
	return f.depth
}

// updateGate reports whether the open ranks have changed.
func (p *Peer) updateGate() bool {
	g := &p.gate
	ranks, shallow := p.ranksFor(g.lacking), p.shallowRanks()
	changed := !maps.Equal(ranks, g.ranks) || !slices.Equal(shallow, g.shallow)
	g.ranks, g.shaky, g.shallow = ranks, ranks, shallow
	if p.files.deepest > 1 {
		either := slices.Clone(g.lacking)
		for w, word := range p.signer.shaky {
			either[w] |= word
		}
		g.shaky = p.ranksFor(either)
	}
	return changed
}

// ranksFor returns how many ranks are open, by class, to a peer that lacks these pieces.
func (p *Peer) ranksFor(lacking bitset.Set) map[int]int {
	byClass := map[int]int{}
	for n := range p.files.list {
		f := &p.files.list[n]
		byClass[f.class()] += lacking.Count(f.first, f.end)
	}
	for class, n := range byClass {
		byClass[class] = p.gateFor(class).Ranks(n)
	}
	return byClass
}

// openRanks is how many ranks of a piece's order may read it.
//
// Peers go deeper at different moments. One that is ahead lacks claims that the
// others don't yet owe, so its gate may be shut to a read that they are waiting
// for. In a long stall it therefore also reads what a shallower peer would.
func (p *Peer) openRanks(i int, f *file) int {
	if p.signer.shaky.Has(i) && !p.gate.lacking.Has(i) {
		return p.gate.shaky[f.class()]
	}
	open := p.gate.ranks[f.class()]
	for depth := p.shortOf(i); depth < min(f.depth, len(p.gate.shallow)); depth++ {
		open = max(open, p.gate.shallow[depth])
	}
	return open
}

// shortOf is the least depth at which a lacking piece of a file with a checksum would lack.
func (p *Peer) shortOf(i int) int {
	if !p.pieces.held.Has(i) {
		return 1
	}
	return int(p.signer.reached[i]) + 1
}

func (p *Peer) shallowRanks() []int {
	if p.files.deepest == 1 || p.hints.stall < longStall {
		return nil
	}
	byDepth := make([]int, p.files.deepest)
	for i := range p.gate.lacking.All() {
		if depth := p.shortOf(i); depth < p.fileOf(i).depth {
			byDepth[depth]++
		}
	}
	for depth, lacking := 1, 0; depth < len(byDepth); depth++ {
		lacking += byDepth[depth]
		byDepth[depth] = p.gateFor(depth).Ranks(lacking)
	}
	return byDepth
}

func (p *Peer) gateFor(class int) *quorum.Gate {
	if g := p.gate.byClass[class]; g != nil {
		return g
	}
	j, pieces := p.job, 1
	for _, f := range p.files.list {
		if min(f.class(), 1) == min(class, 1) { // any file with a checksum may come to this depth
			pieces += f.end - f.first
		}
	}
	var g *quorum.Gate
	if class == byQuorum {
		g = quorum.QuorumGate(p.ledger.Table, j.Peers, j.Faulty, pieces)
	} else {
		g = quorum.DepthGate(j.Peers, j.Faulty, pieces, max(class, 1))
	}
	p.gate.byClass[class] = g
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
	p.gate = gate{lacking: bitset.New(p.pieces.count), byClass: map[int]*quorum.Gate{}, credit: NewCredit(p.job, p.ledger.Table)}
}

// permits reports whether a read at this rank may start now.
func (p *Peer) permits(i int, f *file, rank, chunks int) bool {
	onCredit := p.now >= p.hints.rejoining && float64(p.reader.spent-p.reader.spotReads+int64(chunks)) <= p.credit()
	return rank < p.openRanks(i, f) || onCredit || p.overdrawing()
}

// overdrawing reports whether the operator has let this peer go on where the gate would have it wait.
func (p *Peer) overdrawing() bool {
	return p.hints.stall >= 1 && p.reader.spent < p.cfg.Overdraft
}
