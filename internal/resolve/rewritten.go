package resolve

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/state"
)

// A gateway may give an object an ETag that looks random and never changes. Where no sum ties the ETag to the bytes,
// only the time of writing shows a change. That time cannot be part of every such version, as regional buckets differ
// in it. So a peer remembers it, and stops if it moves under the same ETag. See journal/placeholder-etags.md.

// writeTimes has the time of writing of each object whose ETag nothing checks.
type writeTimes struct {
	Address string // of the vault; another has its own times
	Of      map[objectVersion]int64
}

type objectVersion struct {
	Name, Version string
	Size          int64
}

func objectVersionOf(f dataset.File) objectVersion { return objectVersion{f.Name, f.Version, f.Size} }

var writeTimesNote = state.Gob[writeTimes](state.Written)

// takeWriteTimes moves the times out of the files, so that those are as a job's record has them. With TrustMtime they join the versions.
func (l *Listing) takeWriteTimes(ctx context.Context, src source.Source, t Terms) error {
	sealed := l.Seal != nil && t.usesSeal()
	if t.TrustMtime && !sealed { // all peers must come to the same versions, so this cannot wait until a time has moved
		if err := source.Retry(ctx, source.OnRetry(ctx), func() error { return source.ConfirmOnePart(ctx, src, l.Files) }); err != nil {
			return err
		}
	}
	l.written = map[objectVersion]int64{}
	for i, f := range l.Files {
		switch {
		case !f.Rewritable:
			continue
		case f.Checksum.Trusted() || sealed:
		case t.TrustMtime:
			l.Files[i] = source.VersionedByTime(f)
		default:
			l.written[objectVersionOf(f)] = time.Unix(0, f.ModTime).Unix()
		}
		l.Files[i].Rewritable = false
	}
	return nil
}

// findRewritten looks for an object that has been written again since an earlier look, and has kept an ETag that nothing checks.
func (l *Listing) findRewritten(ctx context.Context, src source.Source, out string) error {
	if len(l.written) == 0 {
		return nil
	}
	now := writeTimes{src.Traits().Address, l.written}
	last, _ := writeTimesNote.Read(out) // without it, this peer judges as a new one would
	for _, f := range l.Files {
		was, is := last.Of[objectVersionOf(f)], now.Of[objectVersionOf(f)]
		if was == 0 || is == 0 || was == is || last.Address != now.Address {
			continue
		}
		summed, err := source.Insist(ctx, func() (bool, error) { return source.Summed(ctx, src, f) })
		if err != nil {
			return err
		} else if !summed {
			l.rewritten = fmt.Errorf("%s has been written again but has its old size and ETag, which no sum backs up, so %w. "+
				"To read it again whenever its time changes, add --trust-mtime on every peer; otherwise give --seal", cmp.Or(f.Name, "the file"), ErrMtime)
			return nil
		}
	}
	if last.Address != now.Address || !maps.Equal(last.Of, now.Of) {
		_ = writeTimesNote.Write(out, now) // a full disk must not stop the sync that may make room
	}
	return nil
}
