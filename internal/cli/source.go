package cli

import (
	"context"
	"strings"

	"github.com/spf13/pflag"

	"mete/internal/source"
)

// sourceFlags say how to reach the vault. They may differ between peers.
type sourceFlags struct{ options source.Options }

func (s *sourceFlags) register(f *pflag.FlagSet) {
	f.StringVar(&s.options.CredentialsFile, "credentials", "", "a `file` with the vault's credentials")
	// Lets mirrors with other paths meet in one job, and share what was saved; the gain was not measured. Off, since mete cannot know that
	// two paths hold one dataset. Give it where you do. See journal/which-object.md.
	f.StringVar(&s.options.Canonical, "canonical", "", "the data's usual `path`, such as /pub/ref/ or //HOST/pub/ref/, if this URL is a mirror that has it under another")
	// Lets a tree be synced from a server that minds a query, or through a cache that ignores it; it gains no speed. Off, since a cache may keep
	// each folder's listing from another release. Give it where none does, or with --rule seal. See journal/bugs/fresh-listing-falls-back-to-cache.md.
	f.BoolVar(&s.options.TrustCache, "trust-cache", false, "request listings and the marker without the query ?mete-fresh, for a server that rejects the query; a cache can then mix two versions")
	// Lets servers with ETags of their own, or none, serve one job; it gains no speed. Off, since a file that changes in mid-sync then shows
	// only when its hash fails, after it was paid for. Give it where the refusal advises it. See journal/ordinary-sources.md.
	f.BoolVar(&s.options.IgnoreETags, "ignore-etags", false, "identify each file by its hash alone, for servers that give the same bytes different ETags; every file needs a hash")
	// These three gain no speed; see journal/ordinary-sources.md. The first is off since it accepts a bill: give it for a bucket that you mean to pay for.
	f.BoolVar(&s.options.RequesterPays, "requester-pays", false, "accept the bill of an S3 or Google bucket that charges its readers")
	// Off, since few stores have a host name for each bucket. Give it for one that insists on that.
	f.BoolVar(&s.options.BucketInHost, "bucket-in-host", false, "ask the store at AWS_ENDPOINT_URL for BUCKET.HOST/KEY, and not for HOST/BUCKET/KEY")
	// Off, since such a key may hold data. Give it once you have looked at the keys that the refusal counts.
	f.BoolVar(&s.options.SkipUnusableKeys, "skip-unusable-keys", false, "leave out, with a warning, object keys that cannot be file names, such as a//b")
}

func (s *sourceFlags) open(ctx context.Context, rawURL string) (source.Source, error) {
	return systemOf(ctx).openSource(ctx, rawURL, s.options)
}

// checkApart refuses an output that would change a source on this machine, or replace it.
func checkApart(rawURL, out string) error {
	if path, ok := source.LocalPath(rawURL); ok && overlap(path, out) {
		return usagef("--out %s overlaps the source %s; put the copy elsewhere", out, path)
	}
	return nil
}

// namesSource reports whether an argument is a URL or a source's path.
func namesSource(arg string) bool {
	_, isPath := source.LocalPath(arg)
	return isPath || strings.Contains(arg, "://")
}
