package sim

import (
	"slices"
	"time"

	"mete/internal/job"
)

// A Flip changes one bit on its way from the vault to one reader.
//
// Until a sum shows it up, that piece may be stored, saved and passed on like any
// other, and then its file may be dropped and read again. It must never be published.
// Where peers may lie, a reader that signs it counts as one of the liars, and belongs in Misled or Liars.
type Flip struct {
	Peer  int
	After int64 // chunks that have reached it intact
	Alone bool  // only chunks that are read alone count, so that it hits a spot check
}

// A Stale cache has other bytes than the vault for one chunk in so many. Its readers sign them, and belong in Misled or Liars.
type Stale struct {
	Peers []int
	Until time.Duration
	OneIn int64
}

// served returns a chunk as it reaches this peer. It follows bill.
func (p *process) served(chunk int64, alone bool) []byte {
	w := p.w
	data := slices.Clone(w.bytes(w.Job.Layout.Chunk(chunk)))
	truth, h := data[0], p.host
	piece, _ := w.Job.Layout.Locate(chunk)
	if f := w.cfg.Flip; f != nil && f.Peer == h.id && (alone || !f.Alone) {
		if h.flippable++; h.flippable == f.After+1 {
			if data[0] ^= 1; !h.misled {
				w.flips = append(w.flips, piece)
			}
		}
	}
	if s := w.cfg.Stale; w.now < s.Until && chunk%s.OneIn == 0 && slices.Contains(s.Peers, h.id) {
		data[0] ^= 2
	}
	if data[0] != truth && h.misled && !h.misread(piece) {
		h.misreads = append(h.misreads, piece)
	}
	return data
}

func (w *World) flipped(piece int) bool { return slices.Contains(w.flips, piece) }

// mayReadAgain reports whether a piece can fail a hash though nobody lies.
// A seal names the piece, and a checksum only its file or pack.
func (w *World) mayReadAgain(piece int) bool {
	if w.Job.Rule == job.Seal {
		return w.cfg.WrongHash && w.spoilt == piece || w.flipped(piece)
	}
	first, end := w.Job.Layout.FilePieces(w.Job.Layout.Piece(piece).File)
	within := func(i int) bool { return first <= i && i < end }
	spoilt, _ := w.Job.Layout.FilePieces(w.spoilt)
	return w.cfg.WrongHash && within(spoilt) || slices.ContainsFunc(w.flips, within)
}

// checkReadAgain follows each read of such a piece. A run may make two, and one more for each piece that rots.
func (p *process) checkReadAgain(piece int) {
	if p.readAgain == nil {
		p.readAgain = map[int]int{}
	}
	if p.readAgain[piece]++; p.readAgain[piece] > tries+p.host.record.budget.rotted {
		p.w.broke(ErrPaidTwice, p.host.id, "has read piece %d %d times in one run", piece, p.readAgain[piece])
	}
}
