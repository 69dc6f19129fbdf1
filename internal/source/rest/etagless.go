package rest

import (
	"fmt"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// These stand in for what a server does not give. None is a valid ETag or a query's hash. See journal/ordinary-sources.md.
const (
	// NoETag is the ETag of a file that has no strong one. Its version is its time of writing, and is trusted as any mtime is.
	NoETag = "no-etag"
	// AnyETag is the version of every file under backend.Options.IgnoreETags.
	AnyETag = "any-etag"
	// AnyQuery ends the Object of a file that is redirected to a new query each time.
	AnyQuery = "?(any)"
)

const postdatedMark = "postdated:"

// Postdated returns the version of a file whose ETag is weak only because its mtime lies in the future.
// It is trusted as any mtime is. If-Match would refuse it, so only the answers are held to it.
func Postdated(etag string) string { return postdatedMark + strings.TrimPrefix(etag, "W/") }

func isPostdated(version string) bool { return strings.HasPrefix(version, postdatedMark) }

// Matchable returns the ETag that a read of f can send in If-Match, if there is one.
func Matchable(f dataset.File) (etag string, ok bool) {
	etag, _ = ETagOf(f)
	return etag, backend.Pinned(f) && etag != NoETag && etag != AnyETag && !isPostdated(etag)
}

// CheckNamed refuses a file if neither the vault nor a hash says which bytes are meant, so that its reads could blend two.
func CheckNamed(f dataset.File) error {
	const hash = "give its hash with --sha256 or --checksums"
	switch {
	case f.Size == 0 || f.Checksum.Trusted() || !backend.Pinned(f):
		return nil
	case f.Version == AnyETag:
		return fmt.Errorf("%w: under --ignore-etags nothing tells two versions of %q apart; %s", backend.ErrUnsupported, f.Object, hash)
	case strings.HasSuffix(f.Object, AnyQuery):
		return fmt.Errorf("%w: it redirects to %q with a new query each time, which could lead to other data; %s, or see --canonical", backend.ErrUnsupported, strings.TrimSuffix(f.Object, AnyQuery), hash)
	}
	return nil
}
