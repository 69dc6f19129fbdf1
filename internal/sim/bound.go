package sim

import (
	"math"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/quorum"
)

// The bound that docs/protocol.md promises. Its numbers are stated again here,
// so that a change to the core's does not pass unnoticed.
const (
	creditShares = 1.25 // for each reader that a piece needs
	maxDoubts    = 8    // pieces read because a neighbour doubts the seal
)

// A budget follows one peer's reads of whole pieces. Whatever its hints say, they
// are at most its credit, plus the lesser of two amounts:
//
//   - its places in the ranks that the gate has opened so far, which is what holds
//     back a peer that is cut off and so makes no progress;
//   - for any j, its places in the first j ranks and what it may lack when rank j opens.
type budget struct {
	asked   bitset.Set // pieces
	held    bitset.Set
	roots   []bool     // by piece: whether the version held is the true one
	excused bitset.Set // pieces that have rotted
	rotted  int

	concluded bool         // it has completed, or failed
	depth     int          // the deepest that an earlier process went
	fewest    [classes]int // the fewest pieces lacking so far
	allowed   int          // as last worked out; it never falls
}

func newBudget(pieces int) budget {
	return budget{asked: bitset.New(pieces), held: bitset.New(pieces), excused: bitset.New(pieces), roots: make([]bool, pieces), fewest: [classes]int{pieces, pieces, pieces}}
}

type gateKey struct{ depth, pieces int }

// gate returns the gate for pieces that need so many readers; 0 means a quorum.
func (w *World) gate(depth, pieces int) *quorum.Gate {
	j, key := w.Job, gateKey{depth, pieces}
	switch {
	case w.gates[key] != nil:
	case depth > 0:
		w.gates[key] = quorum.DepthGate(j.Peers, j.Faulty, pieces+1, depth)
	default:
		table := quorum.NewTable(j.Peers, j.Liars, max(len(w.roots), 1), j.Declaration.Risk)
		w.gates[key] = quorum.QuorumGate(table, j.Peers, j.Faulty, pieces+1)
	}
	return w.gates[key]
}

func (p *process) checkBudget() {
	w, j, b := p.w, p.w.Job, &p.host.record.budget
	if j.Rule == job.Direct {
		return
	}
	var lacking [classes]int
	for file := range j.Files {
		first, end := j.Layout.FilePieces(file)
		lacking[classOf(j, file)] += end - first - b.held.Count(first, end)
	}
	for class, n := range lacking {
		b.fewest[class] = min(b.fewest[class], n)
	}
	asked := b.asked.Count(0, len(w.roots))
	if asked <= b.allowed {
		return
	}
	b.allowed = p.allowance(max(p.checkDepth(), b.depth))
	if asked > b.allowed {
		w.broke(ErrOverspent, p.host.id, "reads %d pieces of %d where %d are allowed; it has lacked no fewer than %v", asked, len(w.roots), b.allowed, b.fewest)
	}
}

// checkDepth returns how deep a process has gone, which it may do only with cause.
func (p *process) checkDepth() int {
	w, depth := p.w, p.core.Status().Depth
	if depth > 1 && len(w.cfg.Liars) == 0 && !p.rotted && !w.cfg.WrongHash {
		w.broke(ErrOverspent, p.host.id, "wants %d readers of each piece, though nobody lies", depth)
	}
	return depth
}

// Each class of pieces has a gate of its own.
const (
	byDepth = iota
	byQuorum
	ofSeal
	classes
)

func classOf(j *job.Job, file int) int {
	switch {
	case j.ByQuorum(file):
		return byQuorum
	case j.Files[file].Seal:
		return ofSeal
	}
	return byDepth
}

// allowance is the most pieces that a peer may have asked for by now.
func (p *process) allowance(depth int) int {
	w, j, b := p.w, p.w.Job, &p.host.record.budget
	var of [classes][]int
	for i := range w.roots {
		class := classOf(j, j.Layout.Piece(i).File)
		of[class] = append(of[class], i)
	}
	// Credit is in chunks, so the short last piece of each file is nearly free.
	total := b.rotted + len(j.Files) + 1
	if j.Rule == job.Seal {
		total += maxDoubts + p.behindGate(w.gate(1, len(of[ofSeal])), of[ofSeal], b.fewest[ofSeal])
	}
	credit := (creditShares*float64(depth)*j.Share() + float64(w.cfg.Overdraft)) / float64(j.PieceChunks)
	for d := 1; d <= depth && len(of[byDepth]) > 0; d++ {
		total += p.behindGate(w.gate(d, len(of[byDepth])), of[byDepth], b.fewest[byDepth])
	}
	if pieces := of[byQuorum]; len(pieces) > 0 {
		g := w.gate(0, len(pieces))
		credit += creditShares * g.Silent().Mean * float64(len(pieces)) / float64(j.Peers)
		total += p.behindGate(g, pieces, b.fewest[byQuorum])
	}
	return total + int(math.Ceil(credit))
}

// behindGate is how many of some pieces a gate lets a peer read, if it has lacked no fewer than so many.
func (p *process) behindGate(g *quorum.Gate, pieces []int, fewest int) int {
	open := g.Ranks(max(fewest, 1))
	places := make([]int, open+2) // by j: its places in the first j ranks
	for _, i := range pieces {
		places[p.w.rank(i, p.host.id, open)+1]++
	}
	for j := range open {
		places[j+1] += places[j]
	}
	least := places[open]
	for lacking := fewest; lacking < least; lacking++ {
		least = min(least, places[min(g.Ranks(lacking+1), open)]+lacking)
	}
	return least
}
