package store

import (
	"context"
	"io/fs"
	"strings"

	"mete/internal/dataset"
	"mete/internal/sorted"
	"mete/internal/state"
)

// This file finds the mode that the source gives to a name: in the dataset, in the policy, or by asking the vault.

// withMode gives an entry the source's mode, if only the policy has that. The dataset need not list it.
func (p Policy) withMode(f dataset.File) dataset.File {
	if mode, known := p.Modes[f.Name]; known && mode.Type() == f.Mode.Type() {
		f.Mode = mode
	} else if f.Name == "" && f.Mode == fs.ModeDir {
		f = topFolder(p.TopMode)
	} else if f.Name == "" && f.Mode == 0 {
		f.Mode = p.TopMode
	}
	return f
}

// A sourceMode returns the permissions that the source now gives to a file or folder, or 0 if it gives none.
type sourceMode func(name string, folder bool) fs.FileMode

func (p Policy) sourceMode(name string, folder bool) fs.FileMode {
	f := grant{Folder: folder}.source()
	f.Name = name
	return p.withMode(f).Mode.Perm()
}

func (s *Store) sourceMode(name string, folder bool) fs.FileMode {
	return s.late.over(s.listedMode)(name, folder)
}

func (s *Store) listedMode(name string, folder bool) fs.FileMode {
	if file, listed := s.files.index.Find(name); listed && s.layout.Files[file].Mode.IsDir() == folder {
		return s.policy.withMode(s.layout.Files[file]).Mode.Perm()
	}
	return s.policy.sourceMode(name, folder)
}

// lateModes are what Policy.LateModes has returned.
type lateModes struct {
	modes map[string]fs.FileMode
	// silent means that the vault has not answered. A copy that is in place then keeps the modes in last, and a new one has its top closed.
	silent bool
	last   *sorted.Map[grant]
}

// answersNote says that the vault has given such modes. A later run may read nothing from the vault, and so not learn that it can be asked.
var answersNote = state.Bytes("note-vault-modes")

// notesOf returns the output that keeps the notes of the copy at out. All of an agent's versions share one.
func (p Policy) notesOf(out string) string {
	if p.Overrides != nil {
		return p.Overrides.Out
	}
	return out
}

// KnowsOwnVault reports whether some run for the copy at out has learnt that the vault states modes.
func (p Policy) KnowsOwnVault(out string) bool {
	known, _ := answersNote.Read(p.notesOf(out))
	return known != nil
}

// NoteOwnVault records that for later runs.
func (p Policy) NoteOwnVault(out string) {
	if !p.KnowsOwnVault(out) {
		_ = answersNote.Write(p.notesOf(out), []byte{1}) // or else a later run may go by the seal
	}
}

// AskEarly comes before the last pass. The caller runs the result beside that pass, so that the next Publish need not wait for the vault.
func (s *Store) AskEarly() (ask func()) {
	answer := make(chan lateModes, 1)
	s.asked.Store(&answer)
	return func() { answer <- s.askLateModes(context.Background()) }
}

func (s *Store) takeLateModes() lateModes {
	if answer := s.asked.Swap(nil); answer != nil {
		return <-*answer
	}
	return s.askLateModes(context.Background())
}

func (h home) askLateModes(ctx context.Context) lateModes {
	if h.policy.LateModes == nil || h.policy.Lender != "" {
		return lateModes{}
	}
	modes, err := h.policy.LateModes(ctx, h.policy.KnowsOwnVault(h.out))
	return lateModes{modes: modes, silent: err != nil}
}

// settle takes the grants of a copy that is in place. It copies what it needs, as they are about to be rewritten.
func (late *lateModes) settle(last *sorted.Map[grant]) {
	if !late.silent {
		return
	}
	late.last = newGrants()
	for name, g := range last.All() {
		if g.Source != 0 {
			late.last.Set(strings.Clone(name), grant{Folder: g.Folder, Source: g.Source})
		}
	}
}

// note has an agent ask again if the vault was silent, once the modes have been applied.
func (late lateModes) note(h home) {
	if o := h.policy.Overrides; o != nil && late.silent {
		o.unanswered.Store(h.out, &h)
	} else if o != nil {
		o.unanswered.Delete(h.out)
	}
}

// of returns the most that an entry may have, or 0 if nothing is known.
func (late lateModes) of(name string, folder bool) fs.FileMode {
	switch mode := late.modes[name]; {
	case late.last != nil:
		if g, _ := late.last.Get(name); g.Folder == folder && g.Source != 0 {
			return g.Source
		}
	case late.silent && name == "":
		return 0o700
	case mode.IsDir() != folder:
	case name == "" && folder:
		return topFolder(mode.Perm()).Mode.Perm()
	default:
		return mode.Perm()
	}
	return 0
}

// over returns modes that are narrowed to these. The owner's permissions of a file stay, since they say whether it is a program.
func (late lateModes) over(modes sourceMode) sourceMode {
	return func(name string, folder bool) fs.FileMode {
		switch mode, now := modes(name, folder), late.of(name, folder); {
		case now == 0:
			return mode
		case mode == 0 && late.last == nil && late.silent && !folder:
			return 0o600
		case mode == 0:
			return now
		case folder:
			return dataset.KnownPerm(mode & now)
		default:
			return dataset.KnownPerm(mode & (now | 0o700))
		}
	}
}
