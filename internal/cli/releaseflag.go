package cli

import (
	"github.com/spf13/pflag"

	"mete/internal/job"
	"mete/internal/repo"
	"mete/internal/resolve"
	"mete/internal/source"
)

// A releaseFlag is the value of --release: "" for a plain source, or else repo.Current or a release's name.
type releaseFlag string

func (r *releaseFlag) register(f *pflag.FlagSet) {
	f.StringVar((*string)(r), "release", "", "the `NAME` of the release to copy, or current, if URL is a repository from 'mete publish'")
}

// check refuses a bad name, and the flags that would say in some other way what the release is.
func (r releaseFlag) check(t *termFlags) error {
	switch rule := job.Rule(t.rule); {
	case r == "":
		return nil
	case t.seal != "" || t.marker != "" || t.filesFromChecksums || t.sha256 != "":
		return usagef("--release cannot go with --seal, --marker, --sha256 or --files-from-checksums, since the repository says what a release holds")
	case rule != "" && rule != job.Seal && rule != job.Direct:
		return usagef("--release cannot go with --rule %s, since a release is checked by its seal", rule)
	case r == repo.Current:
		return nil
	}
	if err := repo.CheckName(string(r)); err != nil {
		return usagef("--release: %w", err)
	}
	return nil
}

// vaultURL returns the URL to open. A repository is a tree, even if its URL lacks the final "/".
func (r releaseFlag) vaultURL(rawURL string) string {
	if r == "" {
		return rawURL
	}
	return repo.URL(rawURL)
}

// in returns the source and the terms for the release in a vault. With no --release it changes neither.
func (r releaseFlag) in(vault source.Source, terms resolve.Terms) (source.Source, resolve.Terms) {
	if r == "" {
		return vault, terms
	}
	if r != repo.Current {
		terms.NamedRelease = string(r)
	}
	release := repo.Reader{Vault: vault}.Follow(string(r))
	return release, terms.ForRelease(release)
}
