package store

import (
	"io/fs"

	"mete/internal/dataset"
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

// lateModes are what Policy.LateModes has returned. The top's name is empty.
type lateModes map[string]fs.FileMode

// answersNote says that the vault has given such modes. A later run may read nothing from the vault, and so not learn that it can be asked.
var answersNote = state.Bytes("note-vault-modes")

// notesOf returns the output that keeps the notes of the copy at out. All of an agent's versions share one.
func (p Policy) notesOf(out string) string {
	if p.Overrides != nil {
		return p.Overrides.Out
	}
	return out
}

// KnowsOwnVault reports whether some run for the copy at out has learnt that the vault gives folders' modes.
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
	return func() { answer <- s.askLateModes() }
}

func (s *Store) takeLateModes() lateModes {
	if answer := s.asked.Swap(nil); answer != nil {
		return <-*answer
	}
	return s.askLateModes()
}

func (h home) askLateModes() lateModes {
	if h.policy.LateModes == nil || h.policy.Lender != "" {
		return nil
	}
	modes, top, answered := h.policy.LateModes(h.policy.KnowsOwnVault(h.out))
	if !answered {
		return nil
	}
	h.policy.NoteOwnVault(h.out)
	modes[""] = topFolder(top).Mode
	return modes
}

// over returns modes that are narrowed to these.
func (late lateModes) over(modes sourceMode) sourceMode {
	return func(name string, folder bool) fs.FileMode {
		mode := modes(name, folder)
		if now := late[name].Perm(); folder && now != 0 && mode != 0 {
			return dataset.KnownPerm(mode & now)
		} else if folder && now != 0 {
			return now
		}
		return mode
	}
}
