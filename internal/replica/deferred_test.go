package replica

import (
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestADeferredVersionIsOpenedOnlyForAFileThatNoNewerHas(t *testing.T) {
	t.Parallel()
	with := func(version string) *job.Job { return newJob(t, func(s *job.Spec) { s.Files[0].Version = version }) }
	older, newer := open(t, save(t, with("older"), 21, true)), open(t, save(t, with("newer"), 21, true))
	if Defer(older.out) != nil {
		t.Error("a small copy was deferred")
	}
	standIn := &Replica{out: older.out, root: older.out, phase: published}
	for version, want := range map[string]int64{"older": 2001, "newest": 1001} {
		out, j := filepath.Join(t.TempDir(), "out"), with(version)
		got, err := Import(t.Context(), out, j, depot.Policy{}, []*Replica{newer, standIn})
		if check(t, err); got.Bytes != want {
			t.Errorf("the %s version took %d bytes, not %d", version, got.Bytes, want)
		}
		st, recovered, err := depot.OpenStore(out, j, depot.Policy{})
		check(t, err)
		if base, err := newImporter(j, st, recovered).openIfUseful(standIn); base != nil || err != nil {
			t.Errorf("it was opened for the %s version, to which it can add nothing: %v", version, err)
		}
		check(t, st.Close())
	}
}
