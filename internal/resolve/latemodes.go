package resolve

import (
	"context"
	"io/fs"

	"mete/internal/source"
)

// LateModes returns what a store.Policy needs to close whatever the vault has closed since sealing, or nil if the vault was listed.
func (l *Listing) LateModes(job context.Context, vault source.Source) func(context.Context, bool) (map[string]fs.FileMode, error) {
	if !l.unpinned {
		return nil
	}
	sealed, job := l.Files, context.WithoutCancel(job) // each request has a time limit of its own
	return func(caller context.Context, known bool) (map[string]fs.FileMode, error) {
		ctx, cancel := context.WithCancel(job)
		defer cancel()
		defer context.AfterFunc(caller, cancel)()
		return source.CurrentModes(ctx, vault, sealed, known)
	}
}
