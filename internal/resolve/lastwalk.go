package resolve

import (
	"context"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/state"
)

// A tree's listing counts once two walks agree. This file keeps a hash of
// the last such walk beside the output, so that an unchanged tree takes only one more.

type lastWalk struct {
	Address string // of the vault
	Walk    dataset.Hash
}

var walkNote = state.Gob[lastWalk](state.Walk)

func withLastWalk(ctx context.Context, src source.Source, out string) context.Context {
	last, err := walkNote.Read(out)
	if err != nil || last.Address != src.Traits().Address {
		return ctx
	}
	return backend.WithEarlierWalk(ctx, last.Walk)
}

// keepWalk passes over a small tree, whose second walk takes one round trip and so is no slower than writing the note.
func (l *Listing) keepWalk(ctx context.Context, src source.Source, out string) {
	if l.walk != (dataset.Hash{}) && l.walk != backend.EarlierWalk(ctx) && len(l.Pages) > backend.Concurrency {
		_ = walkNote.Write(out, lastWalk{src.Traits().Address, l.walk}) // or else the next run walks twice
	}
}
