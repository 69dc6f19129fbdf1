package replica

import (
	"fmt"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestAnotherHostsCopyIsNoObstacleOnceItIsNotNeeded(t *testing.T) {
	t.Parallel()
	dated := func(s *job.Spec) {
		for n, f := range s.Files {
			s.Files[n].Version = fmt.Sprintf(`"1-%x"`, f.Size)
		}
	}
	j := newJob(t, dated)
	shelved := save(t, j, j.Layout.Pieces(), true)
	st, _, err := depot.OpenStore(shelved, j, depot.Policy{Host: "a"})
	check(t, err)
	check(t, st.Close())

	out := filepath.Join(t.TempDir(), "out")
	move := func(mirror bool) error {
		_, err := Import(t.Context(), out, j, depot.Policy{Host: "b", Mirror: mirror}, []*Replica{open(t, shelved)})
		return err
	}
	if move(false) == nil {
		t.Error("another host's files were taken by their times and sizes")
	}
	check(t, move(true))
	check(t, move(false))
}
