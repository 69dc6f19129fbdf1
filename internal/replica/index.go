package replica

import (
	"context"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
)

// earlier is a depot.Earlier: the pieces of published copies, by the hash that a seal
// would list for them. None is believed, as the node hashes what it copies.
type earlier map[dataset.Hash]place

type place struct {
	path   string
	offset int64
}

func (e earlier) Has(root dataset.Hash) bool {
	_, ok := e[root]
	return ok
}

func (e earlier) Read(root dataset.Hash, buf []byte) bool {
	at, ok := e[root]
	if !ok || !plain(at.path) {
		return false
	}
	f, err := disk.OS.OpenFile(at.path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.ReadAt(buf, at.offset)
	return err == nil
}

func plain(path string) bool {
	info, err := disk.OS.Stat(path)
	return err == nil && info.Type == 0
}

// index returns what the bases may have of the pieces that a sealed job still lacks, or nil.
func (h *importer) index(ctx context.Context, bases []*Replica) depot.Earlier {
	lacking := map[string]bool{}
	for file, f := range h.job.Files {
		if first, end := h.job.Layout.FilePieces(file); !f.Seal && slices.Contains(h.held[first:end], false) {
			lacking[f.Name] = true
		}
	}
	if h.job.Rule != job.Seal || len(lacking) == 0 {
		return nil
	}
	e := earlier{}
	for _, base := range bases {
		for old, f := range base.Job.Files {
			path := base.path(old)
			// A job that was killed as it published is the only base left, so unfinished ones count too.
			if !base.Published() && !h.job.HashesLike(base.Job) || f.Seal || !plain(path) {
				continue
			}
			var roots []dataset.Hash
			if h.job.HashesLike(base.Job) {
				roots, _ = base.roots(old)
			} else if lacking[f.Name] { // and only its latest version is worth a pass
				roots = h.hashAnew(ctx, path, f.Size)
			}
			if base.Published() {
				delete(lacking, f.Name)
			}
			for n, root := range roots {
				if !e.Has(root) {
					e[root] = place{path, int64(n) * int64(h.job.Layout.PieceSize())}
				}
			}
		}
	}
	if len(e) == 0 {
		return nil
	}
	return e
}

// hashAnew cuts an old file as this job would. What it can't read gets a zero root.
func (h *importer) hashAnew(ctx context.Context, path string, size int64) []dataset.Hash {
	f, err := disk.OS.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer f.Close()
	pieceSize := int64(h.job.Layout.PieceSize())
	roots := make([]dataset.Hash, (size+pieceSize-1)/pieceSize)
	var group errgroup.Group
	for worker := range min(workers, len(roots)) {
		group.Go(func() error {
			buf := make([]byte, min(pieceSize, size))
			for n := worker; n < len(roots) && ctx.Err() == nil; n += workers {
				if got, err := f.ReadAt(buf, int64(n)*pieceSize); err == nil || err == io.EOF {
					roots[n] = h.job.Root(0, buf[:got]) // a seal's hashes bind no place
				}
			}
			return nil
		})
	}
	group.Wait()
	return roots
}
