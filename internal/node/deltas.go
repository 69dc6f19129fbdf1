package node

import (
	"io"
	"io/fs"

	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/protocol/step"
	"mete/internal/recipe/exchange"
	"mete/internal/runs/draft"
	"mete/internal/wire"
)

// The room on disk for deltas that are to be passed on.
const leastRoom, mostRoom = 16 << 20, 256 << 20

func newExchange(cfg Config, kept *depot.Depot) *exchange.Exchange {
	folder := state.Dir(cfg.Out)
	free, _ := disk.FreeSpace(folder)
	room := min(max((free.Bytes-cfg.Job.Layout.Bytes())/4, leastRoom), mostRoom) // the copy comes first
	previous := depot.ShareableFiles(cfg.Base, cfg.Job)
	drafter, _ := cfg.Earlier.(*draft.Drafter)
	// ownBase reports whether a piece's deltas are against the last version of its own file.
	ownBase := func(piece int) bool {
		file := cfg.Job.Layout.Piece(piece).File
		source, hinted := drafter.Source(file)
		return !hinted || source.Name == cfg.Job.Files.At(file).Name
	}
	last := func(piece int) []byte {
		if kept.Patching.Last == nil || !ownBase(piece) {
			return nil
		}
		return kept.Patching.Last(piece)
	}
	var unread func(int, []byte, []int64, func(digest.Part) (digest.Part, bool)) func()
	var remembered func(int) digest.Part
	if cfg.Checks != nil && cfg.Checks.Fresh > 0 {
		remembered = func(piece int) digest.Part { return kept.Patching.Remembered(piece) }
		unread = func(piece int, data []byte, changed []int64, patch func(digest.Part) (digest.Part, bool)) func() {
			return kept.Patching.Unread(piece, data, changed, patch)
		}
	}
	root := func(piece int) dataset.Hash { return kept.Roots(piece, piece+1)[0] }
	x := exchange.New(exchange.Config{Job: cfg.Job, Root: root, Remembered: remembered, Unread: unread, ReadPiece: kept.ReadSlice, InPlace: kept.InPlace, Last: last, Previous: previous.Size,
		OpenBase: baseOpener(cfg.Base, cfg.Job, previous, drafter), Places: drafter.Places, Edited: drafter.Edited(), Folder: folder, Room: room})
	kept.Patching.Encode = func(piece int, root dataset.Hash, data, last []byte) {
		if !ownBase(piece) {
			last = nil
		}
		if cfg.Job.Peers > 1 && cfg.Job.Rule != job.Direct && !cfg.Job.Layout.Piece(piece).Pack {
			x.Prepare(piece, root, data, last)
		}
	}
	return x
}

// baseOpener opens the files of the previous copy, to encode and decode deltas against. A member can find out what a base
// holds by sending deltas. So it opens only files that every member of j was entitled to, and follows no link in the copy.
func baseOpener(base string, j *job.Job, shareable depot.Previous, drafter *draft.Drafter) func(file int) (exchange.File, int64, error) {
	top, unlocated := state.Locate(base)
	return func(file int) (exchange.File, int64, error) {
		name := shareable.Name(file)
		size, _ := shareable.Size(file)
		if source, ok := drafter.Source(file); ok && shareable.Shareable() && !j.Layout.Packed(file) {
			name, size = source.Name, source.Size
		}
		if size == 0 || unlocated != nil {
			return nil, 0, fs.ErrNotExist
		}
		f, err := disk.OpenPlain(disk.Join(top, name), size)
		return f, size, err
	}
}

// CloseBases closes the files of the previous copy, which a node keeps open for a while after it is done.
func (n *Node) CloseBases() { n.exchange.CloseBases() }

func (n *Node) encode(l *mesh.Link, piece int, check wire.Check) *io.SectionReader {
	return n.exchange.Encode(step.LinkID(l.ID), piece, check)
}
