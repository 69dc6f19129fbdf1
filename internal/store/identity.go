package store

import (
	"math"
	"sync/atomic"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file tells whether a tree is the one that a receipt was written for. Its name is no proof, since the state
// folder stays when a copy is removed. Nor is its inode number, which a restore changes and a new folder may reuse.
// So a tree is known by that number and its age together, or else by what it holds.

// foreignFolder takes the place of a receipt's stage ID once the receipt's files have been put into a folder that mete did not make.
const foreignFolder = math.MaxUint64

// isCopy reports whether root is the copy that a receipt describes: the very inode that mete
// made, or else one that has most of the receipt's files, by name and size.
func (h home) isCopy(r *receipt, root string) bool {
	top, exists, _ := disk.Stat(h.fs, root)
	if r == nil || r.lost || r.stage == foreignFolder || !exists {
		return false
	}
	files, found, first := 0, 0, int64(0)
	for name, e := range r.entries.All() {
		if e.Type != 0 {
			continue
		}
		info, exists, _ := disk.StatIn(h.fs, root, name)
		// An inode that has reused the number is younger than the oldest stamp. If its age is unknown, it must hold one of mete's files.
		if top.ID == r.stage && top.Born == 0 && exists && info.ID == e.ID {
			return true
		}
		if e.Changed != 0 && (first == 0 || e.Changed < first) {
			first = e.Changed
		}
		if e.Size != 0 {
			if files++; exists && info.Type == 0 && info.Size == e.Size {
				found++
			}
		}
	}
	return top.ID == r.stage && top.Born != 0 && top.Born <= first || 2*found > files
}

// noteIfForeign comes before a repair. If the output is somebody's own folder, the repair would make it look like a copy.
func (h home) noteIfForeign() error {
	r, err := h.readReceipt(state.Published)
	if r == nil || r.stage == foreignFolder || h.isCopy(r, h.out) {
		return err
	}
	var foreign atomic.Bool
	err = disk.WalkReachable(h.fs, h.out, func(_ disk.FS, name string, _ disk.Info) error {
		if _, named := r.entries.Get(name); !named {
			foreign.Store(true)
		}
		return nil
	})
	if err != nil || !foreign.Load() {
		return err
	}
	r.stage = foreignFolder
	return h.writeReceipt(state.Published, r)
}

// arrived returns the receipt of a Publish that was cut short after its move.
func (h home) arrived(part receiptPart) (*receipt, error) {
	r, err := h.readReceiptPart(state.Publishing, part)
	if r == nil {
		return nil, err
	}
	if moved, err := h.moved(r); !moved || err != nil {
		return nil, err
	}
	return r, nil
}

// moved reports whether the stage that next was written for has gone to the output.
func (h home) moved(next *receipt) (bool, error) {
	out, standing, err := disk.Stat(h.fs, h.out)
	if err != nil {
		return false, err
	}
	stage, staged, err := disk.Stat(h.fs, h.path(state.Stage))
	switch {
	case err != nil || !staged:
		return true, err
	case next.older == 0: // there was nothing to exchange it with
		return out.ID == next.stage, nil
	case out.ID == next.stage && stage.ID == next.older:
		return true, nil
	case out.ID == next.older && stage.ID == next.stage:
		return false, nil
	}
	evidence := 0
	for _, side := range []struct {
		receipt        state.Name
		ifMoved, ifNot string
	}{{state.Publishing, h.out, h.path(state.Stage)}, {state.Published, h.path(state.Stage), h.out}} {
		r, err := h.readReceipt(side.receipt)
		if err != nil {
			return false, err
		} else if r != nil {
			evidence += h.likeness(r, side.ifMoved) - h.likeness(r, side.ifNot)
		}
	}
	if evidence != 0 {
		return evidence > 0, nil
	}
	// In doubt the move was made, since neither tree is then written to.
	return stage.ID == next.older || standing && stage.ID != next.stage && out.ID != next.older, nil
}

// likeness counts the entries that a tree has as a receipt does, and counts them again if their times agree too.
func (h home) likeness(r *receipt, root string) (n int) {
	for name, e := range r.entries.All() {
		info, exists, _ := disk.StatIn(h.fs, root, name)
		if now := entryOf(info); exists && now.Type == e.Type && now.Size == e.Size && now.link == e.link {
			if n++; now.Modified == e.Modified {
				n++
			}
		}
	}
	return n
}
