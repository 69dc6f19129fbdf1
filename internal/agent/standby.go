package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/replica"
	"mete/internal/state"
)

// A new roster, seed, rule or seal makes a new job of the same data. Programs may be at work in any folder that
// Current has led to, so none of those is pruned while its data is kept. To keep them few, Current moves only
// when what it shows would change:
//
//   - A job whose pieces are those of the latest version is served from that folder as it stands.
//   - Any other job needs records, and so a folder, of its own. If that turns out to hold just what the version in use
//     does, it is a standby: it serves the fleet, nobody is shown it, and it goes when the next job is done.

// standbyNote marks a finished version that Current has never led to.
var standbyNote = state.Bytes(state.Standby)

func (s *versions) hasNote(v version, file state.File[[]byte]) bool {
	note, _ := file.Read(s.path(v))
	return note != nil
}

// standbyPath returns that of the newest standby, or "". It is the better base for deltas, since
// only its record shows that the members who have joined lately were entitled to the data.
func (s *versions) standbyPath(all []version) string {
	for _, v := range all {
		if s.hasNote(v, standbyNote) && !gone(s.path(v)) {
			return s.path(v)
		}
	}
	return ""
}

// finish records the digest of v, whose job is done, and returns the version that Current is to lead to.
func (s *versions) finish(ctx context.Context, v version, digest string, log *slog.Logger) (version, error) {
	inUse, wasStandby := s.current(), s.hasNote(v, standbyNote)
	neverShown := inUse != v && (wasStandby || !s.hasNote(v, digestNote))
	standby := neverShown && inUse.data == v.data && s.digest(ctx, inUse) == digest && s.intact(ctx, inUse)
	if ctx.Err() != nil {
		return v, ctx.Err()
	}
	if standby && !wasStandby {
		standby = standbyNote.Write(s.path(v), []byte(inUse.String())) == nil
	} else if wasStandby && !standby {
		if err := standbyNote.Remove(s.path(v)); err != nil {
			return v, err
		}
	}
	// This also makes the removal above durable.
	if err := digestNote.Write(s.path(v), []byte(digest)); err != nil {
		log.Warn("could not note the digest", "err", err)
	}
	if standby {
		return inUse, nil
	}
	return v, nil
}

// intact reads a finished version from the disk, and reports whether all its files are as on record. It may hold others too, such as the hook's.
func (s *versions) intact(ctx context.Context, v version) bool {
	root, err := state.Locate(s.path(v))
	if err != nil {
		return false
	}
	r, err := replica.Open(root)
	if err != nil || !r.Published() {
		return false
	}
	flaws, _, err := r.Verify(ctx)
	flawed := map[string]bool{}
	for _, flaw := range flaws {
		flawed[flaw.Path] = true
	}
	return err == nil && !slices.ContainsFunc(r.Job.Files, func(f dataset.File) bool { return !f.Seal && flawed[filepath.Join(root, f.Name)] })
}

// digestNote is written beside a version before it is switched to.
var digestNote = state.Bytes(state.Digest)

// alike reports whether two finished versions hold the same data. Their listings cannot tell
// that alone, since a file may change under its old ETag. In doubt, they differ.
func (s *versions) alike(ctx context.Context, a, b version) bool {
	if a == b || a.data != b.data {
		return a == b
	}
	digest := s.digest(ctx, a)
	return digest != "" && digest == s.digest(ctx, b)
}

// digest returns that of a finished version, or "" if it can't be had.
// A version with no note, such as one of an earlier release, is read once.
func (s *versions) digest(ctx context.Context, v version) string {
	if note, _ := digestNote.Read(s.path(v)); note != nil {
		return string(note)
	}
	r, err := replica.Open(s.path(v))
	if err != nil || !r.Published() {
		return ""
	}
	_, sum, err := r.Verify(ctx)
	if err != nil {
		return ""
	}
	_ = digestNote.Write(s.path(v), []byte(sum.String())) // or else it is read again
	return sum.String()
}
