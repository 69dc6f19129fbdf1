package cli

import (
	"context"

	"github.com/spf13/pflag"

	"mete/internal/source"
	"mete/internal/source/backend"
)

// sourceFlags say how to reach the vault. They may differ between peers.
type sourceFlags struct{ options source.Options }

func (s *sourceFlags) register(f *pflag.FlagSet) {
	f.StringVar(&s.options.CredentialsFile, "credentials", "", "a `file` with the vault's credentials")
	// Lets mirrors with other paths meet in one job, and share what was saved; the gain was not measured. Off, since mete cannot know that
	// two paths hold one dataset. Give it where you do. See journal/which-object.md.
	f.StringVar(&s.options.Canonical, "canonical", "", "the data's usual `path`, such as /pub/ref/, if this URL is a mirror that has it under another")
	// Lets a tree be synced from a server that minds a query, or through a cache that ignores it; it gains no speed. Off, since a cache may keep
	// each folder's listing from another release. Give it where none does, or with --rule seal. See journal/bug-fresh-listing-falls-back-to-cache.md.
	f.BoolVar(&s.options.TrustCache, "trust-cache", false, "ask for a tree's listings and marker without ?mete-fresh, for a server that minds that; a cache that keeps them can then mix two releases")
}

func (s *sourceFlags) open(ctx context.Context, rawURL string) (source.Source, error) {
	return systemOf(ctx).openSource(ctx, rawURL, s.options)
}

// checkApart refuses an output that would change a source on this machine, or replace it.
func checkApart(rawURL, out string) error {
	if path, ok := backend.LocalPath(rawURL); ok && overlap(path, out) {
		return usagef("--out %s overlaps the source %s; put the copy elsewhere", out, path)
	}
	return nil
}
