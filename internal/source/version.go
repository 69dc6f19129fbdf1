package source

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"mete/internal/dataset"
)

// A gateway that serves a folder as S3 may give one placeholder ETag to every file that was not uploaded through it.
// The version of such an object includes its time of writing, and is trusted no further than any mtime. Every other
// object's version is its ETag alone, so the same bytes cost nothing when they are uploaded again, or to another region.
// See journal/placeholder-etags.md.

// timeMark joins an ETag, which has no spaces, to a time.
const timeMark = " as of "

// emptyETag is the MD5 of nothing.
const emptyETag = `"d41d8cd98f00b204e9800998ecf8427e"`

var partCount = regexp.MustCompile(`-[0-9]{1,5}$`)

// isPlaceholder reports whether an object's ETag is too short or too regular to be a hash or a random token.
func isPlaceholder(etag string, size int64) bool {
	const leastLength, leastVariety = 12, 6 // one MD5 in 10^12 has fewer different digits
	token := partCount.ReplaceAllString(strings.Trim(etag, `"`), "")
	var seen [256]bool
	variety := 0
	for _, c := range []byte(token) {
		if !seen[c] {
			seen[c] = true
			variety++
		}
	}
	return size > 0 && strong(etag) && (len(token) < leastLength || variety < leastVariety || !strings.ContainsAny(token, "0123456789") ||
		token[:len(token)/2] == token[len(token)/2:] || `"`+token+`"` == emptyETag)
}

// withTime returns f, whose Version is a placeholder ETag, versioned by its time of writing as well. A zero time is unknown.
func withTime(f dataset.File, written time.Time) dataset.File {
	if !written.IsZero() {
		f.Version, f.Dated = f.Version+timeMark+written.UTC().Format(time.RFC3339), true
	}
	return f
}

// etagOf returns the ETag in a file's Version, and whether a time goes with it.
func etagOf(f dataset.File) (etag string, timed bool) {
	etag, _, timed = strings.Cut(f.Version, timeMark)
	return etag, timed
}

// servedVersion returns the version that an answer about f shows, in the same form as f's own.
func servedVersion(f dataset.File, etag string, h http.Header) string {
	if _, timed := etagOf(f); timed && etag != "" {
		return withTime(dataset.File{Version: etag}, lastModified(h)).Version
	}
	return etag
}

func lastModified(h http.Header) time.Time {
	at, _ := http.ParseTime(h.Get("Last-Modified"))
	return at
}

// checkUnchanged returns ErrChanged if a file that is being read now has another version.
func checkUnchanged(f dataset.File, etag string, h http.Header) error {
	if now := servedVersion(f, etag, h); pinned(f) && now != f.Version {
		return fmt.Errorf("%w: version %s became %s while it was being read; run again to sync the new one", ErrChanged, f.Version, now)
	}
	return nil
}
