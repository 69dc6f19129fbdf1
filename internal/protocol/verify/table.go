package verify

import (
	"crypto/sha256"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// The seal's table travels as pieces, called pages, whose own roots are part of the job. It has 32 bytes for
// each file, so a peer does not keep it whole: it learns each piece's root as the pages come.

// A table is what a peer still needs of the seal's.
type table struct {
	split   map[int][]dataset.Hash // by piece: the entries that lie in several pages, as far as those have come
	members map[int][]dataset.Hash // by pack: its entries, while the peer lacks it
	entries []dataset.Hash         // scratch for takeEntries
}

func (s *State) initSeal() {
	s.table = table{split: map[int][]dataset.Hash{}, members: map[int][]dataset.Hash{}}
	first, end := s.Job.Pages()
	for i := first; i < end; i++ {
		s.learn(i, s.Job.SealPages[i-first], step.Sealed)
	}
	if markers, roots := s.Job.MarkerRoots(); s.Job.Rule == job.Seal { // whose table has no page, if all that was sealed is empty
		for n, root := range roots {
			s.learn(markers[n], root, step.Sealed)
		}
	}
}

// takePage learns the roots that a piece gives, if it is a page.
func (s *State) takePage(i int, data []byte) {
	first, end := s.Job.Pages()
	if i < first {
		return
	}
	from := (i - first) * s.Job.Layout.PieceSize()
	s.pages.Add(i - first)
	for at, last := from-from%sha256.Size, -1; at < from+len(data); at += sha256.Size {
		if piece, selected := s.Job.TablePiece(at); selected && piece != last {
			s.takeEntries(piece, from, data)
			last = piece
		}
	}
	if told := s.reuse.Told; told != nil && s.pages.Count(0, end-first) == end-first {
		s.reuse.Told = nil
		told()
	}
}

// takeEntries takes a piece's entries from a page, which begins at an offset in the table. It learns the piece's root if all its pages have come.
func (s *State) takeEntries(i, from int, page []byte) {
	count := s.Job.Layout.ExtentsBefore(i+1) - s.Job.Layout.ExtentsBefore(i)
	s.entries = slices.Grow(s.entries[:0], count)[:count]
	roots := s.entries
	copy(roots, s.split[i])
	for nth, at := range s.Job.TableOffsets(i) {
		if at -= from; at > -sha256.Size && at < len(page) {
			copy(roots[nth][max(-at, 0):], page[max(at, 0):])
		}
	}
	pages, whole := 0, true
	for page := range s.Job.TablePages(i) {
		pages, whole = pages+1, whole && s.pages.Has(page)
	}
	if pages > 1 {
		s.split[i] = slices.Clone(roots)
	}
	if whole {
		s.learnSealed(i, roots)
	}
}

// learnSealed only borrows the roots.
func (s *State) learnSealed(i int, roots []dataset.Hash) {
	root := job.JoinRoots(roots)
	if s.present(i) && s.root[i] == root {
		s.learn(i, root, step.Sealed)
		return
	} else if roots = slices.Clone(roots); len(roots) > 1 {
		s.members[i] = roots
	}
	if s.learn(i, root, step.Sealed); s.Settled(i) || s.reuse.Earlier == nil || !s.reuse.Earlier(i, roots) {
		return
	}
	if s.present(i) && s.writing[i] == nil && !s.twice.Has(i) { // the import's guess at it was wrong
		s.drop(i)
	}
	if !s.present(i) {
		s.sought.Add(i)
		s.recoverPiece(step.Held{Index: i, Root: root, Settled: true}, false, false)
	}
}

// SealedRoots returns what the seal's table says of each extent of a piece. That is nil if it is not known yet, or if the piece is a pack that this peer has had.
func (s *State) SealedRoots(i int) []dataset.Hash {
	if !s.Sealed(i, s.truth[i]) {
		return nil
	} else if s.Job.Layout.Piece(i).Pack {
		return s.members[i]
	}
	return []dataset.Hash{s.truth[i]}
}

// findCulprit notes the first file in which the bytes of a pack contradict the seal.
func (s *State) findCulprit(i int, data []byte) {
	sealed := s.members[i]
	for e := range s.Job.Layout.Extents(i) {
		if len(sealed) == 0 {
			return
		} else if s.Job.ExtentRoot(e, e.Of(data)) != sealed[0] {
			s.culprits[i] = e.File
			return
		}
		sealed = sealed[1:]
	}
}
