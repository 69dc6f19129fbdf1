package replica

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"mete/internal/depot"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/store"
	"mete/internal/tripwire"
)

// spanBytes is about how much of a file one worker takes at a time.
const spanBytes = 8 << 20

// An Estate is what a job has gained from earlier ones.
type Estate struct {
	Bytes int64 // that are now on its record
	node.Legacy
}

// Inherit saves, as pieces of the job j at out, whatever the donors hold of
// files that are unchanged or only renamed. Earlier donors are preferred. It
// may be repeated after a crash. The caller keeps
// other processes away from all these outputs.
func Inherit(ctx context.Context, out string, j *job.Job, p store.Policy, donors []*Replica) (e Estate, err error) {
	st, recovered, err := node.OpenStore(out, j, p)
	if err != nil {
		return e, err
	}
	defer st.Close()
	h := &heir{job: j, store: st, held: make([]bool, j.Layout.Pieces()), intact: intact.Record{}}
	for _, p := range recovered.Pieces {
		h.held[p.Index] = true
	}
	before := h.heldBytes()
	for _, donor := range donors {
		if err := h.inherit(ctx, donor); err != nil {
			return e, err
		}
	}
	if _, err := st.Sync(); err != nil {
		return e, err
	}
	if err := intact.Update(out, func(r intact.Record) { maps.Copy(r, h.intact) }); err != nil {
		return e, err
	}
	return Estate{h.heldBytes() - before, node.Legacy{Earlier: h.index(ctx, donors), Recut: h.recut}}, ctx.Err()
}

// An heir is the job that is being filled.
type heir struct {
	job   *job.Job
	store *store.Store
	held  []bool // by piece; each worker writes only those of its span

	mu     sync.Mutex
	intact intact.Record // the files that came over untouched since they were hashed
	recut  int64         // and the bytes of those that needed new roots
}

func (h *heir) heldBytes() (n int64) {
	for piece, held := range h.held {
		if held {
			n += int64(h.job.Layout.Piece(piece).Size)
		}
	}
	return n
}

func (h *heir) inherit(ctx context.Context, donor *Replica) error {
	group, ctx := errgroup.WithContext(ctx)
	if group.SetLimit(workers); !h.job.HashesLike(donor.Job) {
		group.SetLimit(1) // each file then has workers of its own
	}
	taken := map[int]bool{} // two files of one copy must not be one inode
	for _, p := range pairs(h.job, donor) {
		b, mayLink := bequest{heir: h, donor: donor, pair: p, settled: settles(h.job, donor, p)}, !taken[p.old]
		group.Go(func() error { return b.take(ctx, mayLink) })
		taken[p.old] = true
	}
	return group.Wait()
}

// A bequest is one file on its way from a donor.
type bequest struct {
	*heir
	pair
	donor    *Replica
	settled  bool
	from     *os.File
	oldFirst int  // the file's first piece in the donor
	linked   bool // the bytes are in place already
}

func (b *bequest) take(ctx context.Context, mayLink bool) error {
	donor, path := b.donor, b.donor.path(b.old)
	was, is := donor.Job.Files[b.old], b.job.Files[b.file]
	first, end := b.job.Layout.FilePieces(b.file)
	if !slices.Contains(b.held[first:end], false) || ctx.Err() != nil {
		return ctx.Err()
	}
	// What the donor has lost comes from the fleet instead.
	info, err := store.OS.Stat(path)
	if err != nil || info.Type != 0 || info.Size != is.Size {
		return nil
	}
	if b.from, err = os.Open(path); err != nil {
		return nil
	}
	defer b.from.Close()
	if !donor.mayHave(b.old, b.from, is.Checksum) {
		return nil
	}
	b.oldFirst, _ = donor.Job.Layout.FilePieces(b.old)
	if b.linked = !slices.Contains(b.held[first:end], true); !b.linked {
		return b.rehashAll(ctx, first, end)
	}

	checked, untouched := donor.untouched(b.old)
	// Two names of one file have one mode. An unfinished copy is about to be dropped.
	link := mayLink && was.Mode == is.Mode && (donor.Linkable || !donor.Published && info.Links == 1)
	shared, err := b.store.Adopt(b.file, path, link)
	if err != nil {
		return err
	}
	// A clone has a stamp of its own, which is good if the original's still is afterwards.
	stamp, _ := tripwire.StampOf(b.store.Path(b.file))
	checked, still := checked.Relinked(path)

	if b.job.HashesLike(donor.Job) {
		b.keepRoots(first, end)
	} else if err := b.rehashAll(ctx, first, end); err != nil {
		return err
	}
	if untouched && still && shared && !slices.Contains(b.held[first:end], false) {
		checked.Stamp, checked.Roots = stamp, intact.Roots(b.store.Roots(first, end))
		b.mu.Lock()
		defer b.mu.Unlock()
		b.intact[is.Name] = checked
		if !b.job.HashesLike(donor.Job) {
			b.recut += is.Size
		}
	}
	return ctx.Err()
}

func (b *bequest) rehashAll(ctx context.Context, first, end int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for span := max(spanBytes/b.job.Layout.PieceSize(), 1); first < end; first += span {
		from, to := first, min(first+span, end)
		group.Go(func() error {
			if ctx.Err() != nil || !slices.Contains(b.held[from:to], false) {
				return ctx.Err()
			}
			return b.rehash(from, to)
		})
	}
	return group.Wait()
}

// keepRoots reads nothing: a node checks each piece on record before it uses it, unless its file is intact.
func (b *bequest) keepRoots(first, end int) {
	for piece := first; piece < end; piece++ {
		if root, ok := b.donor.settled[b.oldFirst+piece-first]; ok {
			b.store.Record(store.Piece{Index: piece, Root: root, Settled: b.settled})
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
		p := store.Piece{Index: piece, Root: b.job.Root(piece, buf[from:to]), Settled: b.settled}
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
