package sim

import (
	"cmp"

	"mete/internal/ledger"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// A step takes no time here, so a peer that would freeze on a real machine seems well. Its work is counted in
// place of that: the readers and votes that it looks at. The bound has no term for all the pieces times anything.
const (
	slicesInAStep = 12 // one for each walk, and for each gate that they ask
	looksPerPeer  = 32 // in all that is done for one piece. Walking one order to its end takes ln(peers) of them
	overshoot     = 16 // pieces' worth: each walk ends the piece that it has begun, and one ends a word of them
)

// A toil is what a core has done, as of its last step.
type toil struct {
	begun  bool
	work   int64
	signed int
}

// checkWork follows each step.
func (p *process) checkWork(event step.Event) {
	w := p.w
	before, signed := p.toil, 0
	if !w.follows(p.host) {
		signed = p.core.Signed()
	}
	if p.toil = (toil{true, p.core.Work(), signed}); !before.begun {
		return // it takes up what the last run left, before it has any links
	}
	work, pieces := p.toil.work-before.work, overshoot+w.piecesIn(event)+p.toil.signed-before.signed
	if _, ok := event.(step.Tick); ok {
		p.host.Busiest = max(p.host.Busiest, work)
	}
	slice := cmp.Or(w.cfg.Slice, verify.SliceOf(len(w.roots)))
	if most := slicesInAStep*slice + int64(pieces*looksPerPeer*w.Job.Peers); work > most {
		w.broke(ErrFrozen, p.host.id, "looks at %d readers and votes after a %T, where %d should do", work, event, most)
	}
}

// piecesIn is how many pieces an event bears on, beyond a few.
func (w *World) piecesIn(event step.Event) int {
	switch e := event.(type) {
	case step.Hashed:
		if first, end := w.Job.Layout.FilePieces(e.File); e.Sum != "" {
			return end - first
		}
	case step.Received:
		switch m := e.Message.(type) {
		case *wire.Claims:
			return len(m.Claims)
		case *wire.Answer:
			return len(m.Holdings)
		case *wire.Compare:
			return len(m.Versions)
		case *wire.Roots:
			return ledger.RootsPerPage
		}
	}
	return 0
}
