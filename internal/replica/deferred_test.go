package replica

import (
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestADeferredVersionGivesAFileThatNoNewerHas(t *testing.T) {
	t.Parallel()
	with := func(version string) *job.Job {
		return newJob(t, func(s *job.Spec) { s.Files.Slice()[0].Version = version })
	}
	older, newer := Defer(save(t, with("older"), 21, true)), open(t, save(t, with("newer"), 21, true))
	if older.Job != nil || Defer(save(t, with("older"), 20, true)) != nil {
		t.Error("a stand-in has a list of files, or is for an unfinished copy")
	}
	for version, want := range map[string]int64{"older": 2001, "newest": 1001} {
		got, err := takeUp(t.Context(), filepath.Join(t.TempDir(), "out"), with(version), depot.Policy{}, []*Replica{newer, older})
		if check(t, err); got.Bytes != want {
			t.Errorf("the %s version took %d bytes, not %d", version, got.Bytes, want)
		}
	}
}
