// Package testsize tells a test how large it should be.
//
// 'go test ./...' runs the small sizes, and 'go test -tags full ./...' the full ones, as .ci/run does.
// The tag is off by default because the full sizes take several times the processor time. Give it after
// a change to the core. See journal/quick-tests.md.
package testsize

import (
	"crypto/sha256"
	"flag"
	"testing"
)

// Full reports whether this run takes the full sizes. Under the race detector they would take hours.
const Full = tagged && !Race

// Pick returns the size for this run.
func Pick[T any](small, full T) T {
	if Full {
		return full
	}
	return small
}

// OnlyFull skips a test that has no small size, unless this run takes the full sizes.
func OnlyFull(t testing.TB) {
	t.Helper()
	if !Full {
		t.Skip("this test is large; it runs with -tags full, and without -race")
	}
}

// Quick reports whether a whole package is being run by a plain 'go test', which allows it ten minutes.
// It is false with -tags full, with -race, and when -run names the tests. The flags must have been parsed.
func Quick() bool { return !tagged && !Race && flag.Lookup("test.run").Value.String() == "" }

// Sample skips all but about one in n of a costly table's rows in a Quick run, and always the same ones.
func Sample(t testing.TB, n byte) {
	t.Helper()
	if Quick() && sha256.Sum256([]byte(t.Name()))[0]%n != 0 {
		t.Skip("this row is not in the sample; it runs with -tags full, -race or -run")
	}
}

// Costly skips a test in a Quick run.
func Costly(t testing.TB) {
	t.Helper()
	if Quick() {
		t.Skip("this test is costly; it runs with -tags full, -race or -run")
	}
}
