package replica

import (
	"errors"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
)

// Release 991d55c imported what 0790001 had settled, forged or not, into a job under a drawn seed.
func TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved(t *testing.T) {
	t.Parallel()
	seeded := func(s *job.Spec) { s.Seed = job.NewSeed(time.Now()) }
	inherits := forgedCopy(t, seeded)
	if inherits(func(s *job.Spec) { s.Declaration.Risk = 0 }) {
		t.Error("a job that takes no risk holds it")
	}
	var broken error
	if inherits(seeded) {
		broken = errors.New("a job under the next seed holds the forgery as settled")
	}
	knownbug.Expect(t, "imported-forgery-stays", broken)
}
