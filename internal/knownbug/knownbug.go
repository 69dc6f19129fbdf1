// Package knownbug marks tests that are expected to fail. Each shows a bug that is still open, and that
// README.md describes under "Known issues".
package knownbug

import "testing"

// Expect takes the outcome of a test of the bug called name: broken says how the promise was broken, and is
// nil if it held. While the bug shows, the test passes and logs it. Once it no longer does, the test fails,
// so that the mark and the README's entry go when the bug does.
func Expect(t testing.TB, name string, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatalf("THE KNOWN BUG %s NO LONGER SHOWS. If it is mended, make this an ordinary test, and take it out of README.md.", name)
	}
	t.Logf("expected failure, known bug %s: %v", name, broken)
}
