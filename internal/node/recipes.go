package node

import (
	"io"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"mete/internal/depot"
	"mete/internal/mesh"
	"mete/internal/protocol/step"
	"mete/internal/recipe/exchange"
	"mete/internal/store"
	"mete/internal/wire"
)

// The room on disk for recipes that are to be passed on.
const leastRoom, mostRoom = 16 << 20, 256 << 20

func newExchange(cfg Config, kept *depot.Depot) *exchange.Exchange {
	folder, room := store.StateDir(cfg.Out), int64(leastRoom)
	var disk unix.Statfs_t
	if unix.Statfs(folder, &disk) == nil { // the copy comes first
		spare := int64(disk.Bavail)*int64(disk.Bsize) - cfg.Job.Layout.Bytes()
		room = min(max(spare/4, leastRoom), mostRoom)
	}
	return exchange.New(exchange.Config{Job: cfg.Job, ReadPiece: kept.ReadPiece, OpenBase: baseOpener(cfg.Base), Folder: folder, Room: room})
}

// baseOpener opens only regular files, and follows no link in the copy: by sending
// recipes, a neighbour can find out what a base holds.
func baseOpener(base string) func(name string) (exchange.File, int64, error) {
	top, err := store.Locate(base)
	return func(name string) (exchange.File, int64, error) {
		if err != nil {
			return nil, 0, fs.ErrNotExist
		}
		path := filepath.Join(top, filepath.FromSlash(name))
		info, err := store.OS.Stat(path)
		if err != nil || !info.Type.IsRegular() || info.Size == 0 {
			return nil, 0, fs.ErrNotExist
		}
		f, err := store.OpenCold(path, info.Size)
		return f, info.Size, err
	}
}

// changedFiles returns those of which this run has fetched a piece.
func (n *Node) changedFiles() (files []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for file := range n.job.Files {
		if n.fetched.pieces.Count(n.job.Layout.FilePieces(file)) > 0 {
			files = append(files, file)
		}
	}
	return files
}

func (n *Node) encode(l *mesh.Link, piece int, check wire.Check) *io.SectionReader {
	return n.exchange.Encode(step.LinkID(l.ID), piece, check)
}
