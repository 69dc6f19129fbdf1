package store

import (
	"context"
	"io/fs"
	"strings"
	"time"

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

func (p *accessPlan) sourceMode(name string, folder bool) fs.FileMode {
	return p.late.over(p.listed)(name, folder)
}

// listedModes returns the modes in the dataset and the policy. The result can outlive the store, and does not keep it in memory.
func (s *Store) listedModes() sourceMode {
	index, files, policy := s.files.index, s.layout.Files, Policy{TopMode: s.policy.TopMode, Modes: s.policy.Modes}
	return func(name string, folder bool) fs.FileMode {
		if file, listed := index.Find(name); listed && files.At(file).Mode.IsDir() == folder {
			return policy.withMode(files.At(file)).Mode.Perm()
		}
		return policy.sourceMode(name, folder)
	}
}

// lateModes are what Policy.LateModes has returned.
type lateModes struct {
	modes map[string]fs.FileMode
	took  time.Duration
	// silent means that the vault has not answered. A new copy then has its top closed.
	silent  bool
	inPlace bool               // the copy is not new
	last    *sorted.Map[grant] // the modes on record, which stand wherever the vault has given none
}

// unknown reports whether the vault has left the mode of an entry in doubt.
func (late lateModes) unknown(name string) bool {
	mode, noted := late.modes[name]
	return late.silent || noted && mode.Perm() == 0
}

// complete reports whether the vault has answered, and nothing was denied or absent.
func (late lateModes) complete() bool {
	for _, mode := range late.modes {
		if mode&fs.ModeTemporary != 0 {
			return false
		}
	}
	return !late.silent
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
	began := time.Now()
	modes, err := h.policy.LateModes(ctx, h.policy.KnowsOwnVault(h.out))
	return lateModes{modes: modes, took: time.Since(began), silent: err != nil}
}

// butForResized returns the answer with the last one's word on each file that is no longer the sealed one, if there was a last answer.
// Such a file may be the upload of the next version, which cp -a keeps closed until it is whole.
func (late lateModes) butForResized(last map[string]fs.FileMode) lateModes {
	for name, mode := range late.modes {
		if mode&fs.ModeAppend == 0 || last == nil {
			continue
		} else if was, noted := last[name]; noted {
			late.modes[name] = was
		} else {
			delete(late.modes, name)
		}
	}
	return late
}

// settle takes the grants of a copy that is in place, or of the one that a new copy follows. It copies what it needs, as they are about to be rewritten.
func (late *lateModes) settle(last *sorted.Map[grant], inPlace bool) {
	late.last, late.inPlace = newGrants(), inPlace
	if !late.silent && len(late.modes) == 0 {
		return
	}
	for name, g := range last.All() {
		if g.Source != 0 && late.unknown(name) {
			late.last.Set(strings.Clone(name), grant{Folder: g.Folder, Source: g.Source})
		}
	}
}

// A question is a copy for which an agent must ask the vault again, since that can close a file at any time.
type question struct {
	home
	listed sourceMode
	asked  time.Time
	took   time.Duration
	modes  map[string]fs.FileMode // the answer that the copy has
	// since is when the answers began to be incomplete. It is zero if the last was complete.
	since time.Time
}

// askingShare is how many times as long as an answer took an agent waits before it next asks as a routine. A vault that gets busy is so asked less often.
const askingShare = 200

// isDue reports whether it is time to ask. The copy in use is asked about as a routine, but no more often than every so long.
// A file may stay denied or absent for good, and each answer costs a listing, so the pauses after such answers grow.
func (q *question) isDue(inUse bool, every time.Duration) bool {
	waited := time.Since(q.asked)
	return inUse && waited >= max(every, askingShare*q.took) || !q.since.IsZero() && waited >= q.asked.Sub(q.since)/2
}

// note has an agent ask again if the vault states modes, once those have been applied.
func (late lateModes) note(q question) {
	o := q.policy.Overrides
	if o == nil {
		return
	} else if late.modes == nil && !late.silent {
		o.questions.Delete(q.out)
		return
	}
	if q.asked, q.took, q.modes = time.Now(), late.took, late.modes; late.complete() {
		q.since = time.Time{}
	} else if q.since.IsZero() {
		q.since = q.asked
	}
	q.policy.SetAside, q.policy.Handover, q.policy.Holes = nil, nil, nil // a question outlives its job, and must not keep that in memory
	o.questions.Store(q.out, &q)
	for out, other := range o.questions.Range { // releases may come faster than AskAgain does
		if o.isSpent(other.(*question)) {
			o.questions.CompareAndDelete(out, other)
		}
	}
}

// isSpent reports whether a copy has had its answer, and is neither in use nor waiting for its switch.
func (o *Overrides) isSpent(q *question) bool {
	return q.since.IsZero() && !o.InUse(q.out) && o.hasLater(q)
}

// closesTop reports whether a name is that of the top of a new copy, for which the vault has not answered.
func (late lateModes) closesTop(name string) bool { return late.silent && !late.inPlace && name == "" }

// of returns the most that an entry may have, or 0 if nothing is known.
func (late lateModes) of(name string, folder bool) fs.FileMode {
	switch mode := late.modes[name]; {
	case late.closesTop(name):
		return 0o700
	case late.unknown(name):
		if g, _ := late.last.Get(name); g.Folder == folder {
			return g.Source
		}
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
		case mode == 0 && late.closesTop(name) && !folder:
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
