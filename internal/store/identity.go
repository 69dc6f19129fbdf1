package store

import (
	"mete/internal/disk"
	"mete/internal/state"
)

// This file tells whether a tree is the one that a receipt was written for. Its name is no proof, since the state
// folder stays when a copy is removed. Nor is its inode number, which a restore changes and a new folder may reuse.
// So a tree is known by that number and its age together. What it holds proves nothing, as anybody may have the dataset's files.

// made reports whether root is the very inode that mete published with a receipt.
func (h home) made(r *receipt, root string) bool {
	top, exists, _ := disk.Stat(h.fs, root)
	if r == nil || !exists || top.ID != r.stage {
		return false
	}
	first := int64(0)
	for _, e := range r.entries.All() {
		if e.Type == 0 && e.Changed != 0 && (first == 0 || e.Changed < first) {
			first = e.Changed
		}
	}
	if top.Born != 0 && first != 0 { // an inode that has reused the number is younger than the oldest stamp
		return top.Born <= first
	}
	// Its age is unknown, so it must hold a file that is just as mete left it. Some disks show the mtime, which anyone can set, as the change time.
	for name, e := range r.entries.All() {
		if info, exists, _ := disk.StatIn(h.fs, root, name); exists && e.Type == 0 && e.untouched(info, e.Changed == e.Modified) {
			return true
		}
	}
	return false
}

// mayBeCopy reports whether root is mete's own, or has most of a receipt's files by name and size, as a restored copy does.
func (h home) mayBeCopy(r *receipt, root string) bool {
	if h.made(r, root) {
		return true
	}
	files, found := 0, 0
	for name, e := range r.entries.All() {
		if e.Type == 0 && e.Size != 0 {
			files++
			if info, exists, _ := disk.StatIn(h.fs, root, name); exists && info.Type == 0 && info.Size == e.Size {
				found++
			}
		}
	}
	return 2*found > files
}

// forgetReusedNumber comes before a receipt gets new stamps for root's files. A folder that has only reused the copy's number would then seem old enough.
func (h home) forgetReusedNumber(r *receipt, root string) {
	if !h.made(r, root) {
		r.stage = 0
	}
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
	place, err := h.findStage()
	if err != nil {
		return false, err
	}
	stage, staged, err := disk.Stat(h.fs, place)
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
	}{{state.Publishing, h.out, place}, {state.Published, place, h.out}} {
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
