package sim

import (
	"math"

	"mete/internal/job"
)

// RebuiltCore says that the core has the backstop and the gate that counts debtors.
// Until it does, the nights that it is known to lose are neither drawn nor tested,
// and its reads are held to the bound in this file, which goes with the constant.
const RebuiltCore = false

// counted bounds the pieces that a peer asks for, under a gate that counts what it
// lacks. They are at most its credit, plus the lesser of two amounts:
//
//   - its places in the ranks that the gate has opened so far, which is what holds
//     back a peer that is cut off and so makes no progress;
//   - for any j, its places in the first j ranks and what it may lack when rank j opens.
type counted struct {
	fewest  [classes]int // the fewest pieces lacking so far
	allowed int          // as last worked out; it never falls
}

func (p *process) checkCounted() {
	w, j, b := p.w, p.w.Job, &p.host.record.budget
	if RebuiltCore || j.Rule == job.Direct {
		return
	}
	var lacking [classes]int
	for file := range j.Files {
		if first, end := j.Layout.FilePieces(file); first < end {
			lacking[classOf(j, first)] += end - first - b.held.Count(first, end)
		}
	}
	for class, n := range lacking {
		b.fewest[class] = min(b.fewest[class], n)
	}
	asked := b.asked.Count(0, len(w.roots))
	if asked <= b.allowed {
		return
	}
	depth := 1
	if r := &p.host.record; j.Rule == job.Checksum && (r.mismatched || r.convicted) {
		depth = j.Peers
	}
	b.allowed = p.allowance(depth)
	if asked > b.allowed {
		w.broke(ErrOverspent, p.host.id, "reads %d pieces of %d where %d are allowed; it has lacked no fewer than %v", asked, len(w.roots), b.allowed, b.fewest)
	}
}

// allowance is the most pieces that a peer may have asked for by now.
func (p *process) allowance(depth int) int {
	w, j, b, of := p.w, p.w.Job, &p.host.record.budget, p.w.classes
	// Credit is in chunks, so the short last piece of each file is nearly free.
	total := b.rotted + len(j.Files) + 1
	if j.Rule == job.Seal {
		total += maxDoubts + p.behindGate(1, ofSeal)
	}
	credit := (creditShares*float64(depth)*j.Share() + float64(w.cfg.Overdraft)) / float64(j.PieceChunks)
	if len(of[byOne]) > 0 {
		total += p.behindGate(1, byOne)
	}
	if n := len(of[byQuorum]); n > 0 {
		credit += creditShares * w.gate(0, n).Silent().Mean * float64(n) / float64(j.Peers)
		total += p.behindGate(0, byQuorum)
	}
	return total + int(math.Ceil(credit))
}

// behindGate is how many pieces of a class the gate lets a peer read.
func (p *process) behindGate(depth, class int) int {
	pieces, fewest := p.w.classes[class], p.host.record.budget.fewest[class]
	g := p.w.gate(depth, len(pieces))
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
