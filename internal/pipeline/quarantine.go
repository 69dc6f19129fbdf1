package pipeline

import (
	"io"
	"maps"
	"os"
	"slices"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/protocol/step"
)

// An earlier job may have saved pieces after one read, because a checksum was to check them. If this job lacks that checksum,
// the pieces are quarantined: they stay in the earlier job's file, and the core reads them last. Once the rest of the
// file is here, the old checksum is tried. It may itself be wrong, so a failure only means that those pieces are read again.

// tryQuarantined returns when each file has been tried, or the node stops.
func (d *Disk) tryQuarantined() {
	for left := slices.Clone(d.cfg.Private); len(left) > 0; {
		if !d.pause(step.TickEvery) {
			return
		}
		left = slices.DeleteFunc(left, func(p depot.Private) bool {
			ready := d.hasAllBut(p)
			if ready {
				d.takeQuarantined(p)
				d.host.Step(step.Tried{File: p.File})
			}
			return ready
		})
	}
}

func (d *Disk) hasAllBut(p depot.Private) bool {
	for piece, end := d.job.Layout.FilePieces(p.File); piece < end; piece++ {
		if _, private := p.Roots[piece]; !private && !d.depot.Saved(piece) {
			return false
		}
	}
	return true
}

// takeQuarantined gives the core the pieces that it still lacks, if the file has its sum with them.
func (d *Disk) takeQuarantined(p depot.Private) {
	first, end := d.job.Layout.FilePieces(p.File)
	saved := d.depot.SavedRoots(first, end)
	if len(saved) == end-first {
		return
	}
	from, err := disk.OS.OpenFile(p.Path, os.O_RDONLY)
	if err != nil {
		return
	}
	defer from.Close()
	buf, sum := make([]byte, d.job.Layout.PieceSize()), checksum.Like(p.Sum)
	var proved []int
	for piece := first; piece < end; piece++ {
		data, ok := buf[:d.job.Layout.Piece(piece).Size], false
		if _, own := saved[piece]; own {
			ok = d.depot.ReadForSum(piece, data) == nil
		} else {
			ok, proved = d.readQuarantined(p, from, piece, data), append(proved, piece)
		}
		if !ok || d.ctx.Err() != nil {
			return
		}
		sum.Write(data)
	}
	if sum.Hex() != p.Sum.Sum() {
		d.cfg.Log.Info("an earlier run's checksum does not bear out what that run read once, so it is fetched again", "file", d.job.Files.At(p.File).Name)
		return
	}
	roots := maps.Clone(p.Roots)
	maps.Copy(roots, saved)
	d.depot.NoteSummed(p.File, p.Sum, roots)
	for _, piece := range proved {
		if data := buf[:d.job.Layout.Piece(piece).Size]; d.ctx.Err() == nil && d.readQuarantined(p, from, piece, data) {
			d.host.Step(step.Proved{Piece: piece, Root: p.Roots[piece], Data: data})
		}
	}
}

// readQuarantined holds each reading to the piece's root, so the core gets the very bytes that were summed.
func (d *Disk) readQuarantined(p depot.Private, from io.ReaderAt, piece int, data []byte) bool {
	j := d.job
	_, err := from.ReadAt(data, j.Layout.Piece(piece).Offset)
	return err == nil && j.Root(piece, data) == p.Roots[piece]
}

// inQuarantine reports whether the earlier job had this root for a piece. A read that gives it is then the second.
func (s *shared) inQuarantine(piece int, root dataset.Hash) bool {
	file := s.job.Layout.Piece(piece).File
	return slices.ContainsFunc(s.cfg.Private, func(p depot.Private) bool { return p.File == file && p.Roots[piece] == root })
}
