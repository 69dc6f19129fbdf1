package replica

import (
	"errors"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/knownbug"
)

func TestASavedPageOfASealOutlastsANewRoster(t *testing.T) {
	t.Parallel()
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, underSeal(20, "1"))
	page, _ := j.Pages()
	p, _ := truth(j, page)
	sealed := func(s *job.Spec) { underSeal(20, "1")(s); s.SealPages[0] = p.Root }
	j = newJob(t, sealed)
	work(t, out, j, func(d *depot.Depot) { write(t, d, j, page, page+1) })
	_, err := Import(t.Context(), out, newJob(t, func(s *job.Spec) { sealed(s); s.Peers++ }), depot.Policy{}, nil)
	var broken error
	if check(t, err); !open(t, out).hasSettled(page) {
		broken = errors.New("the page must be fetched again")
	}
	knownbug.Expect(t, "new-roster-rebuys-seal-pages", broken)
}
