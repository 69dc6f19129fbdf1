package resolve

import (
	"context"
	"io/fs"

	"mete/internal/source"
)

// LateModes returns what a store.Policy needs to close the folders that 'mete vault' has closed since sealing, or nil if the vault was listed.
func (l *Listing) LateModes(ctx context.Context, vault source.Source) func(known bool) (map[string]fs.FileMode, fs.FileMode, bool) {
	if !l.unpinned {
		return nil
	}
	sealed, ctx := l.Files, context.WithoutCancel(ctx) // each request has a time limit of its own
	return func(known bool) (map[string]fs.FileMode, fs.FileMode, bool) {
		return source.VaultModes(ctx, vault, sealed, known)
	}
}
