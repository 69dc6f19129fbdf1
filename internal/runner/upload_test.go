package runner

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/source/rest"
)

// An agent stops trying a version that is known to fail, and waits for another.
func TestAFileWithNoETagIsNeverKnownToFailAgain(t *testing.T) {
	for version, want := range map[string]bool{`"monday"`: true, rest.AnyETag: false, "": false} {
		m, s := Misfits{}, &Snapshot{suspects: []dataset.File{{Name: "a", Version: version}}}
		if m.Add(s) || m.Add(s) != want {
			t.Errorf("%q is known at its second failure: %t", version, !want)
		}
	}
}
