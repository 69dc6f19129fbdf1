package pipeline

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"mete/internal/dataset"
)

// scrub runs from done until the node stops. It reads the copy slowly, round and round, to find
// the rot that no stamp shows. The core hears of a bad piece, and has it repaired.
func (d *Disk) scrub() {
	vacant := func() bool { return d.cfg.Vacant != nil && d.cfg.Vacant() }
	found := func(piece int) {
		at := d.job.Layout.Piece(piece)
		d.cfg.Log.Warn("the scrub found rot; fetching the piece again", "file", d.depot.Path(at.File), "offset", at.Offset)
		d.refetch([]int{piece})
	}
	for period := d.cfg.Checks.Period(d.cfg.Scrub); period > 0 && d.checker.Roll(d.ctx, period, vacant, found); {
		if !vacant() {
			d.CheckShapes()
		}
	}
}

// CheckShapes checks what no piece covers: each file's length, and a tree's empty files,
// empty folders and links. If one is wrong it has the copy published again, which repairs them all.
func (d *Disk) CheckShapes() {
	for f := range d.job.Files.Values() {
		if f.Seal || !d.isMisshapen(f) {
			continue
		}
		complete := d.host.Complete()                              // or else a repair is under way, which ends by publishing
		if _, err := os.Stat(d.cfg.Out); err != nil || !complete { // a copy that was moved away, or whose disk was, is not filled again from here
			return
		}
		d.misshapen.Store(&f)
		if d.host.Republish(); !d.isMisshapen(f) {
			d.misshapen.Store(nil)
			d.cfg.Log.Warn("the scrub has put back what was missing or changed", "file", filepath.Join(d.cfg.Out, f.Name))
		}
		return
	}
}

// isMisshapen reports whether an entry of the output is wrong in a way that no piece shows.
func (s *shared) isMisshapen(f dataset.File) bool {
	if s.depot.Borrows() {
		return false
	}
	info, err := os.Lstat(filepath.Join(s.cfg.Out, f.Name))
	if f.Size > 0 && f.Mode.IsRegular() { // its pieces show all else
		return err == nil && info.Mode().IsRegular() && info.Size() > f.Size
	} else if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	target, _ := os.Readlink(filepath.Join(s.cfg.Out, f.Name))
	return info.Mode().Type() != f.Mode.Type() || f.Mode.IsRegular() && info.Size() > 0 || target != f.Link.String()
}

// Misshapen reports whether the scrub has found damage outside any piece, such as a missing empty file, that is still there.
func (d *Disk) Misshapen() bool {
	f := d.misshapen.Load()
	return f != nil && d.isMisshapen(*f)
}
