package listshare

import (
	"context"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// A fresh listing shows what the lister's server has, and one URL may lead the lister to a mirror that is behind. So a node takes
// a listing only on evidence of its own that the lister saw the same release: the store has one state for all its readers, or
// the node sees a marker or a seal that it has not seen before, and the same servers showed the lister the same before and after it listed.

// signs are hashes of a tree's marker and seal, as one node is served them past any cache. Each is zero if there is none.
// Servers is the sum of those that answered; see traceServers.
type signs struct{ Marker, Seal, Servers dataset.Hash }

// askSigns asks the vault for them. A store that has one state needs none.
func askSigns(ctx context.Context, src source.Source, marker string) (found signs, err error) {
	if src.Traits().OneState {
		return found, nil
	}
	ctx, servers := traceServers(ctx)
	src = src.With(source.StatOptions{PastCaches: true})
	ask := func(stat func() (dataset.File, error)) (dataset.Hash, error) {
		f, err := source.FollowUp(ctx, stat)
		if source.Fatal(err) || err == nil && !source.HasETag(f) { // vaults have many ways to say no
			return dataset.Hash{}, nil
		}
		return backend.SumOf(f.Object, f.Size, f.Version, f.ModTime), err
	}
	if marker != "" {
		found.Marker, err = ask(func() (dataset.File, error) { return src.Stat(ctx, marker) })
	}
	if err == nil {
		found.Seal, err = ask(func() (dataset.File, error) {
			f, ok, err := src.Seal(ctx)
			if err == nil && !ok {
				err = source.ErrNotFound
			}
			return f, err
		})
	}
	if found.Servers = servers(); err != nil || found.Servers == (dataset.Hash{}) {
		return signs{}, err
	}
	return found, nil
}

// A witness is a node's own evidence of the release that a listing must be of. The zero witness is none.
type witness struct {
	signs
	pins bool
	// bySeal says that only the seal is new, so that the listing counts only if the seal fits it.
	bySeal bool
}

// witness finds out what this node can hold a listing to.
func (s *Source) witness(ctx context.Context, marker string) witness {
	found, err := askSigns(ctx, s.Source, marker)
	if err != nil {
		return witness{}
	}
	s.lister.noteServers(found.Servers)
	if s.lookedSigns == nil || !backend.Relists(ctx) {
		s.changeNote(func(n *note) { s.lookedSigns = new(n.Signs) })
	}
	last := *s.lookedSigns
	isNew := func(now, was dataset.Hash) bool { return now != dataset.Hash{} && now != was }
	byMarker, bySeal := isNew(found.Marker, last.Marker), isNew(found.Seal, last.Seal)
	return witness{found, s.Source.Traits().OneState || byMarker || bySeal, bySeal && !byMarker}
}
