// Package knownbug marks tests whose outcome is a documented shortfall: an open issue, a case that one of
// mete's assumptions excludes, or a safe stop. Each has a slug, which the manual lists on the page for its kind.
package knownbug

import "testing"

// A kind is a reason why a shortfall stands, with the place where the manual lists it.
type kind struct {
	name string
	page string // relative to the repository's root
	// heading is how the heading of the section that lists the slug begins. It may be an enclosing section's.
	heading string
}

var (
	// An openIssue is a bug that has yet to be fixed.
	openIssue = kind{"open issue", "docs/known-issues.md", "Open issues"}
	// A limit follows from the promises, and its entry gives the reason.
	limit = kind{"limit", "docs/known-issues.md", "Limits"}
	// A safeStop loses nothing, and its message says how to continue.
	safeStop = kind{"safe stop", "docs/errors.md", "Messages"}
)

// assumption is the kind of a case that no program could get right, and that the assumption with this ID excludes.
func assumption(id string) kind {
	return kind{"case outside assumption " + id, "docs/known-issues.md", id + "."}
}

// notBugs has every slug that is not an open issue.
var notBugs = map[string]kind{
	"kept-etag-hides-change":            assumption("A1"),
	"unsummed-flip-spreads":             assumption("A1"),
	"fallback-page-replaces-file":       assumption("A1"),
	"reverse-cache-mixes-tree":          assumption("A1"),
	"fresh-listing-falls-back-to-cache": assumption("A1"),
	"cached-overwrite-blends":           assumption("A1"),
	"cached-marker-outlasts-removal":    assumption("A1"),
	"cached-seal-drops-new-hidden":      assumption("A1"),
	"open-file-cache-fits-index":        assumption("A1"),
	"passing-refusal-hides-seal":        assumption("A1"),
	"cut-list-hides-new-files":          assumption("A1"),
	"unseen-power-cut-hides-edit":       assumption("A1"),
	"paused-upload-is-copied":           assumption("A2"),
	"liars-move-in-mid-night":           assumption("A3"),
	"unseen-chmod-dies-with-file":       assumption("A4"),
	"slow-sync-loses-its-first-reads":   assumption("A5"),

	"mirrored-buckets-split-fleet":    limit,
	"other-s3-mirror-rebuys-copy":     limit,
	"reupload-passes-max-reads":       limit,
	"reupload-stops-unfinished-get":   limit,
	"midsync-reupload-strands-member": limit,
	"unconfirmed-reads-are-rebought":  limit,

	"fast-clock-ages-local-seed": limit,
	"deaf-cache-is-refused":      limit,

	"wiped-after-done-strands":        limit,
	"old-farewells-strand-peer":       limit,
	"release-forgets-holder":          limit,
	"rollback-leaver-holds-fleet":     limit,
	"rekey-strands-hashless-follower": limit,

	"lost-witnesses-hide-crash":      limit,
	"follower-invents-a-node":        limit,
	"unheard-goodbye-counts-as-down": limit,
	"flip-convicts-honest-peer":      limit,
	"stale-cache-convicts-peer":      limit,

	"united-copy-is-rebought":      limit,
	"tree-absent-without-exchange": limit,
	"unrepeated-output-holds-room": limit,

	"moved-link-dangles-current":  safeStop,
	"mapped-file-is-taken-away":   safeStop,
	"shared-rot-jams-tight-disk":  safeStop,
	"overlay-copy-never-replaced": safeStop,
	"stopped-run-passes-sum-back": safeStop,
}

func kindOf(slug string) kind {
	if k, ok := notBugs[slug]; ok {
		return k
	}
	return openIssue
}

// Expect takes the outcome of a test of the shortfall called slug: broken says how mete fell short, and is nil if it
// did not. While the shortfall shows, the test passes and logs it. Once it no longer does, the test fails, so that the
// mark and the manual's entry are removed with it. Spell slug out in the calling function, where this package's test looks for it.
func Expect(t testing.TB, slug string, broken error) {
	t.Helper()
	k := kindOf(slug)
	if broken == nil {
		t.Fatalf("%s (%s) NO LONGER SHOWS. If it is fixed, make this an ordinary test, and take it out of %s.", slug, k.name, k.page)
	}
	t.Logf("expected failure, %s (%s): %v", slug, k.name, broken)
}
