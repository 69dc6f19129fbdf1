package replica

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAFileIsKnownByItsFormerVersion(t *testing.T) {
	t.Parallel()
	for former, want := range map[string]int64{"1": 1000, "another": 0} {
		out := save(t, newJob(t, oneFile), 10, true)
		j := newJob(t, func(s *job.Spec) { oneFile(s); s.Files[0].Version, s.Files[0].Dated = "2", true })
		imported, err := Import(t.Context(), out, j, depot.Policy{FormerVersion: func(dataset.File) string { return former }}, nil)
		if check(t, err); imported.Bytes != want {
			t.Errorf("%d bytes are reused where the former version is %q, not %d", imported.Bytes, former, want)
		}
	}
}
