package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"time"

	"mete/internal/disk"
)

// Scrub reads each piece of a published copy from the disk itself. It returns ErrDamaged at the first that lacks its root, and
// any other error if it cannot tell. It takes no lock and writes nothing. If rest is not nil, Scrub reads one piece at a time,
// and after each tells rest how long that took.
func (r *Replica) Scrub(ctx context.Context, rest func(context.Context, time.Duration) error) error {
	layout, stored := r.Job.Layout, r.newStoredReader(false)
	check := func(_ disk.FS, piece int) (err error) {
		judge := func(file int, extents iter.Seq[storedExtent]) {
			for e := range extents {
				if disk.Starved(e.err) || errors.Is(e.err, fs.ErrPermission) {
					err = e.err
				} else if !e.right {
					err = fmt.Errorf("%s: %w", r.path(file), ErrDamaged)
				}
			}
		}
		switch at := layout.Piece(piece); {
		case r.Job.Files.At(at.File).Seal:
		case at.Pack:
			stored.eachInPack(ctx, piece, judge)
		default:
			buf := stored.takeBuffer(at.File)
			judge(at.File, slices.Values(stored.readSpan(at.File, piece, piece+1, buf)))
			stored.buffers <- buf
		}
		return cmp.Or(ctx.Err(), err)
	}
	if rest == nil {
		return disk.Each(disk.OS, layout.Pieces(), check)
	}
	for piece := range layout.Pieces() {
		began := time.Now()
		if err := check(disk.OS, piece); err != nil {
			return err
		} else if err := rest(ctx, time.Since(began)); err != nil {
			return err
		}
	}
	return nil
}
