package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"
)

func TestTheLastNightOfRelease0790001IsRecalled(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	note, err := os.ReadFile("testdata/note-last-night-0790001")
	check(t, errors.Join(err, os.Mkdir(state.Dir(out), 0o700), os.WriteFile(state.LastNight.In(state.Dir(out)), note, 0o600)))
	if r, err := recall(out); r == nil || r.Job.Files.Len() != 2 || !r.hasAll() {
		t.Errorf("it gave %v and %v", r, err)
	}
}
