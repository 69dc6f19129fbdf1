package store

import (
	"errors"
	"path/filepath"
	"strings"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file removes an output for good.

// Beside is for a folder where any name that begins with an output's belongs to that. If the output is one file, its
// indexes lie there. It returns what their names add to the output's, which is as Locate gives it.
func Beside(out string) (suffixes []string, err error) {
	names, err := disk.OS.ReadDir(filepath.Dir(out))
	for _, name := range names {
		if suffix, ok := strings.CutPrefix(name, filepath.Base(out)); ok && suffix != "" && !strings.HasPrefix(suffix, AsideInfix) {
			suffixes = append(suffixes, suffix)
		}
	}
	return suffixes, err
}

// DiscardBeside comes before Discard. What is Beside a single file is deleted if the policy says so, and otherwise named, and left where it is.
func DiscardBeside(out string, p Policy) error {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return err
	}
	if info, exists, err := disk.Stat(h.fs, h.out); !exists || info.Type != 0 {
		return err
	}
	suffixes, err := Beside(h.out)
	for _, suffix := range suffixes {
		if p.DeleteForeign {
			err = errors.Join(err, disk.RemoveAll(h.fs, h.out+suffix))
		} else if p.SetAside != nil {
			p.SetAside(h.out+suffix, nil)
		}
	}
	return err
}

// Discard removes an output and its state, and sets aside whatever in it is not
// as mete left it. The output vanishes whole. It may be repeated after a crash.
// The caller keeps other processes away. A nil fsys means OS.
func Discard(fsys disk.FS, out string, p Policy) error {
	h, err := newHome(fsys, out)
	if err != nil {
		return err
	}
	h.policy, h.reserved = p, true
	return h.discard()
}

func (h home) discard() error {
	if err := h.leave(); err != nil {
		return err
	} else if err := h.sweep(h.path(state.Replaced)); err != nil {
		return err
	}
	return h.folder().Destroy()
}

// TakeDown is the quick half of Discard: the output vanishes. ReclaimReplaced and then Discard must follow.
func TakeDown(out string, p Policy) error {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return err
	}
	h.policy, h.reserved = p, true
	return h.leave()
}

func (h home) leave() (err error) {
	if err := h.folder().Create(); err != nil {
		return err
	}
	if err := h.finishMove(); err != nil {
		return err
	}
	if err := h.salvageRepairs(); err != nil {
		return err
	}
	if err = h.throughGate(home.takeDown); disk.Full(err) && !errors.Is(err, disk.ErrBroken) { // a gate needs the room that this is to make
		err = h.takeDown()
	}
	if err != nil {
		return err
	}
	return h.folder().SyncNames()
}

// takeDown moves the output, if there is one, among the replaced.
func (h home) takeDown() error {
	defer h.fs.Unprotect(h.out)()
	if err := h.fs.Move(h.out, h.path(state.Replaced)); !disk.Missing(err) {
		return err
	}
	return nil
}
