package pipeline

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"mete/internal/dataset"
	"mete/internal/state"
)

// The scrub reads the copy slowly, round and round, to find the rot that no stamp shows.
//
// Each piece has its moment in the period. All that a peer keeps is the moment up to which it
// has come, so the scrub goes on across restarts and versions. When it is behind it catches up.
const (
	scrubCatchUp   = 20e6 // bytes a second
	scrubSaveEvery = 10 * time.Minute
)

var scrubNote = state.Bytes(state.Scrubbed)

// scrub runs from done until the node stops. The core hears of a bad piece, and has it repaired.
func (d *Disk) scrub() {
	layout, period := d.job.Layout, d.cfg.Scrub
	if period <= 0 {
		return
	}
	slots := time.Duration(max(layout.Pieces(), 1))
	slot := max(period/slots, 1)
	round := slot * slots

	var reached time.Time
	note, _ := scrubNote.Read(d.cfg.Home)
	if now := time.Now(); reached.UnmarshalBinary(note) != nil || reached.After(now) {
		reached = now
	} else if now.Sub(reached) > round { // a round behind, in the same place
		reached = reached.Add((now.Sub(reached) - 1).Truncate(round))
	}
	saved := time.Now()
	save := func() {
		note, _ := reached.MarshalBinary()
		_ = scrubNote.Write(d.cfg.Home, note) // or else some is read twice
		saved = time.Now()
	}
	defer save()
	vacant := func() bool { return d.cfg.Vacant != nil && d.cfg.Vacant() }

	for buf := d.checker.ScrubBuffer(); ; {
		piece := int(reached.UnixNano() % int64(round) / int64(slot))
		var at dataset.Piece
		if piece < layout.Pieces() {
			at = layout.Piece(piece)
		}
		pause := min(slot/2, time.Duration(float64(at.Size)/scrubCatchUp*float64(time.Second)))
		if !d.pause(max(time.Until(reached.Add(slot)), pause)) {
			return
		}
		if piece == 0 && !vacant() {
			d.CheckShapes()
		}
		if piece < layout.Pieces() && d.checker.Scrub(piece, buf, vacant) {
			d.cfg.Log.Warn("the scrub found rot; fetching the piece again", "file", d.depot.Path(at.File), "offset", at.Offset)
			d.refetch([]int{piece})
		}
		if reached = reached.Add(slot); time.Since(saved) > scrubSaveEvery {
			save()
		}
	}
}

// CheckShapes checks what no piece covers: each file's length, and a tree's empty files,
// empty folders and links. If one is wrong it has the copy published again, which repairs them all.
func (d *Disk) CheckShapes() {
	for _, f := range d.job.Files {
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
