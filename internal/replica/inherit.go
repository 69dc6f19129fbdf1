package replica

import (
	"context"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/store"
)

// spanBytes is about how much of a file one worker takes at a time.
const spanBytes = 8 << 20

// Inherit saves, as pieces of the job j at out, whatever the donors hold of
// files that the vault says are unchanged. Earlier donors are preferred. It
// returns the bytes gained, and may be repeated after a crash. The caller keeps
// other processes away from all these outputs.
func Inherit(ctx context.Context, out string, j *job.Job, p store.Policy, donors []*Replica) (gained int64, err error) {
	st, recovered, err := node.OpenStore(out, j, p)
	if err != nil {
		return 0, err
	}
	defer st.Close()
	h := &heir{job: j, store: st, held: make([]bool, j.Layout.Pieces())}
	for _, p := range recovered.Pieces {
		h.held[p.Index] = true
	}
	before := h.heldBytes()
	for _, donor := range donors {
		if err := h.inherit(ctx, donor); err != nil {
			return 0, err
		}
	}
	_, err = st.Sync()
	return h.heldBytes() - before, err
}

// An heir is the job that is being filled.
type heir struct {
	job   *job.Job
	store *store.Store
	held  []bool // by piece; each worker writes only those of its span
}

func (h *heir) heldBytes() (n int64) {
	for piece, held := range h.held {
		if held {
			n += int64(h.job.Layout.Piece(piece).Size)
		}
	}
	return n
}

// trusts reports whether what a donor called settled is good enough for this job.
func (h *heir) trusts(donor *Replica) bool {
	// A job may have been left unfinished because its seal was wrong. Only another seal can tell.
	doubtful := !donor.Published && donor.Job.Rule == job.Seal && h.job.Rule != job.Seal
	return donor.Job.Declaration.Covers(h.job.Declaration) && !doubtful
}

// settles reports whether a donor's word is final. Under a seal that the donor did not
// have, its pieces are provisional: the table then settles each, or has it fetched again.
func (h *heir) settles(donor *Replica) bool {
	return h.job.Rule != job.Seal || slices.Equal(donor.Job.SealPages, h.job.SealPages)
}

func unchanged(was, is dataset.File) bool { return was.Same(is) && !was.Seal && !is.Seal }

// mayHave reports whether a file, open as from, can be the one with this checksum. The
// vault's word that it is unchanged may rest on nothing but its mtime and size.
func (r *Replica) mayHave(file int, from io.Reader, want dataset.Checksum) bool {
	had := r.Job.Files[file].Checksum
	if !want.Known() || want.Presumed || had == want && r.Published {
		return true
	}
	first, end := r.Job.Layout.FilePieces(file)
	for piece := first; piece < end; piece++ {
		if _, ok := r.settled[piece]; !ok { // the new job will check it, once it is whole
			return had.Algorithm != want.Algorithm || had == want
		}
	}
	match, _ := checksum.Matches(want, from)
	return match
}

func (h *heir) inherit(ctx context.Context, donor *Replica) error {
	if !h.trusts(donor) {
		return nil
	}
	byName := donor.byName()
	for file, f := range h.job.Files {
		if old, ok := byName[f.Name]; ok && unchanged(donor.Job.Files[old], f) {
			if err := h.inheritFile(ctx, file, donor, old); err != nil {
				return err
			}
		}
	}
	return nil
}

// A bequest is one file on its way from a donor.
type bequest struct {
	*heir
	donor    *Replica
	from     *os.File
	oldFirst int  // the file's first piece in the donor
	linked   bool // the bytes are in place already
}

func (h *heir) inheritFile(ctx context.Context, file int, donor *Replica, old int) error {
	first, end := h.job.Layout.FilePieces(file)
	if !slices.Contains(h.held[first:end], false) {
		return nil
	}
	// What the donor has lost comes from the fleet instead.
	info, err := store.OS.Stat(donor.path(old))
	if err != nil || info.Type != 0 || info.Size != h.job.Files[file].Size {
		return nil
	}
	from, err := os.Open(donor.path(old))
	if err != nil {
		return nil
	}
	defer from.Close()
	if !donor.mayHave(old, from, h.job.Files[file].Checksum) {
		return nil
	}
	b := bequest{heir: h, donor: donor, from: from, linked: !slices.Contains(h.held[first:end], true)}
	b.oldFirst, _ = donor.Job.Layout.FilePieces(old)
	if b.linked {
		// Two names of one file have one mode. An unfinished copy is about to be dropped.
		link := donor.Job.Files[old].Mode == h.job.Files[file].Mode && (donor.Linkable || !donor.Published && info.Links == 1)
		if err := h.store.Adopt(file, from.Name(), link); err != nil {
			return err
		}
		if b.sameRoots(first) {
			b.keepRoots(first, end)
			return ctx.Err()
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for span := max(spanBytes/h.job.Layout.PieceSize(), 1); first < end; first += span {
		from, to := first, min(first+span, end)
		group.Go(func() error {
			if ctx.Err() != nil || !slices.Contains(h.held[from:to], false) {
				return ctx.Err()
			}
			return b.rehash(from, to)
		})
	}
	return group.Wait()
}

// sameRoots reports whether both jobs cut and hash the file alike.
func (b *bequest) sameRoots(first int) bool {
	was, is := b.donor.Job, b.job
	if was.Layout.PieceSize() != is.Layout.PieceSize() || was.Rule.Signed() != is.Rule.Signed() || (was.Rule == job.Crash) != (is.Rule == job.Crash) {
		return false
	}
	return !is.Rule.Signed() || was.ChunkSize == is.ChunkSize
}

// keepRoots reads nothing: a node checks each piece on record before it uses it.
func (b *bequest) keepRoots(first, end int) {
	for piece := first; piece < end; piece++ {
		if root, ok := b.donor.settled[b.oldFirst+piece-first]; ok {
			b.store.Record(store.Piece{Index: piece, Root: root, Settled: b.settles(b.donor)})
			b.held[piece] = true
		}
	}
}

// rehash takes over the pieces from first to end-1. Each new root comes from the
// very bytes in memory that matched the old ones, so rot cannot slip in between.
func (b *bequest) rehash(first, end int) error {
	layout, oldLayout := b.job.Layout, b.donor.Job.Layout
	oldSize := int64(oldLayout.PieceSize())
	last := layout.Piece(end - 1)
	start := layout.Piece(first).Offset / oldSize * oldSize
	stop := min((last.Offset+int64(last.Size)+oldSize-1)/oldSize*oldSize, layout.Files[last.File].Size)

	buf := make([]byte, stop-start)
	var intact []bool
	for data := range slices.Chunk(buf, int(oldSize)) {
		intact = append(intact, b.donor.read(b.from, b.oldFirst+int(start/oldSize)+len(intact), data))
	}
	for piece := first; piece < end; piece++ {
		at := layout.Piece(piece)
		from, to := at.Offset-start, at.Offset-start+int64(at.Size)
		if b.held[piece] {
			continue
		}
		if slices.Contains(intact[from/oldSize:(to-1)/oldSize+1], false) {
			whole := func(first, end int) bool {
				return !slices.Contains(intact[(from+int64(first))/oldSize:(from+int64(end)-1)/oldSize+1], false)
			}
			if err := b.keepRemnants(piece, buf[from:to], whole); err != nil {
				return err
			}
			continue
		}
		p := store.Piece{Index: piece, Root: b.job.Root(piece, buf[from:to]), Settled: b.settles(b.donor)}
		if b.linked {
			b.store.Record(p)
		} else if err := b.store.WritePiece(p, buf[from:to]); err != nil {
			return err
		}
		b.held[piece] = true
	}
	return nil
}

// keepRemnants keeps the runs of intact chunks in a piece that the donor, which cut
// the file differently, has only part of.
func (b *bequest) keepRemnants(piece int, data []byte, intact func(from, to int) bool) error {
	size := b.job.ChunkSize
	for from := 0; from < len(data); from += size {
		to := from
		for to < len(data) && intact(to, min(to+size, len(data))) {
			to = min(to+size, len(data))
		}
		if to == from {
			continue
		}
		if !b.linked {
			if err := b.store.WriteRemnant(piece, from, data[from:to]); err != nil {
				return err
			}
		}
		depot.KeepRemnant(b.store, piece, from, data[from:to])
		from = to
	}
	return nil
}
