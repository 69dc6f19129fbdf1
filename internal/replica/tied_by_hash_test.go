package replica

import (
	"errors"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/knownbug"
)

func TestAnOwnReadOutlastsTheHashThatTiedItsFile(t *testing.T) {
	t.Parallel()
	listed := func(s *job.Spec) { oneFile(s); byCrashRule(s); s.Files[0].Object = "/a" }
	out, hashed := save(t, newJob(t, underSeal(20, "1")), 2, true), newJob(t, func(s *job.Spec) { byHashes(s); listed(s) })
	_, err := Import(t.Context(), out, hashed, depot.Policy{}, nil)
	check(t, err)
	work(t, out, hashed, func(d *depot.Depot) { (&chain{T: t}).read(d, hashed, 9) })
	_, err = Import(t.Context(), out, newJob(t, listed), depot.Policy{}, nil)
	var broken error
	if check(t, err); !open(t, out).hasSettled(9) {
		broken = errors.New("a piece that this peer read and saved must be bought again")
	}
	knownbug.Expect(t, "third-change-rebuys-own-reads", broken)
}
