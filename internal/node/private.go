package node

import (
	"io"
	"os"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/checksum"
	"mete/internal/depot"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

// An earlier job may have saved pieces on one read, because a sum was to check them. If this job lacks that sum, they
// stay in that job's file, and the core knows only that it is to read them last. Once the rest of the file is here, the
// sum is tried after all. It may be wrong, so its failure means nothing but that those pieces are read again.

func (n *Node) privatePieces() bitset.Set {
	pieces := bitset.New(n.job.Layout.Pieces())
	for _, p := range n.cfg.Private {
		for piece := range p.Roots {
			pieces.Add(piece)
		}
	}
	return pieces
}

// tryPrivate returns when each file has been tried, or the node stops.
func (d *disk) tryPrivate() {
	n := d.node
	for left := slices.Clone(n.cfg.Private); len(left) > 0; {
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(step.TickEvery):
		}
		left = slices.DeleteFunc(left, func(p depot.Private) bool {
			ready := d.hasAllBut(p)
			if ready {
				d.takePrivate(p)
				n.step(step.Tried{File: p.File})
			}
			return ready
		})
	}
}

func (d *disk) hasAllBut(p depot.Private) bool {
	for piece, end := d.node.job.Layout.FilePieces(p.File); piece < end; piece++ {
		if _, private := p.Roots[piece]; !private && !d.depot.Saved(piece) {
			return false
		}
	}
	return true
}

// takePrivate gives the core the pieces that it still lacks, if the file has its sum with them.
func (d *disk) takePrivate(p depot.Private) {
	n := d.node
	first, end := n.job.Layout.FilePieces(p.File)
	saved := d.depot.SavedRoots(first, end)
	if len(saved) == end-first {
		return
	}
	from, err := store.OS.OpenFile(p.Path, os.O_RDONLY)
	if err != nil {
		return
	}
	defer from.Close()
	buf, sum := make([]byte, n.job.Layout.PieceSize()), checksum.Like(p.Sum)
	var proved []int
	for piece := first; piece < end; piece++ {
		data, ok := buf[:n.job.Layout.Piece(piece).Size], false
		if _, own := saved[piece]; own {
			ok = d.depot.ReadForSum(piece, data) == nil
		} else {
			ok, proved = d.readPrivate(p, from, piece, data), append(proved, piece)
		}
		if !ok || n.ctx.Err() != nil {
			return
		}
		sum.Write(data)
	}
	if sum.Hex() != p.Sum.Sum {
		n.cfg.Log.Info("an earlier run's checksum does not bear out what that run read once, so it is fetched again", "file", n.job.Files[p.File].Name)
		return
	}
	for _, piece := range proved {
		if data := buf[:n.job.Layout.Piece(piece).Size]; n.ctx.Err() == nil && d.readPrivate(p, from, piece, data) {
			n.step(step.Proved{Piece: piece, Root: p.Roots[piece], Data: data})
		}
	}
}

// readPrivate holds each reading to the piece's root, so the core gets the very bytes that were summed.
func (d *disk) readPrivate(p depot.Private, from io.ReaderAt, piece int, data []byte) bool {
	j := d.node.job
	_, err := from.ReadAt(data, j.Layout.Piece(piece).Offset)
	return err == nil && j.Root(piece, data) == p.Roots[piece]
}
