package job

import (
	"io/fs"
	"maps"
	"testing"

	"mete/internal/dataset"
)

func TestOnlyPlainFilesNameAJobBetweenPeers(t *testing.T) {
	jobOf := func(files ...dataset.File) *Job {
		j, err := Guarded(Spec{Peers: 3, Files: dataset.ListOf(files), ChunkSize: 10, Rule: Crash})
		if err != nil {
			t.Fatal(err)
		}
		return j
	}
	file := dataset.File{Name: "b", Size: 100, Object: "/b", Version: "1", Mode: 0o644}
	closed, changed := file, file
	closed.Mode, changed.Version = 0o600, "2"
	plain := jobOf(file)
	for name, c := range map[string]struct {
		other  *Job
		shares bool
	}{
		"another mode":    {jobOf(closed), true},
		"a folder":        {jobOf(dataset.File{Name: "a", Mode: fs.ModeDir}, file), true},
		"a link":          {jobOf(dataset.File{Name: "a", Mode: fs.ModeSymlink, Link: dataset.LinkTo("b")}, file), true},
		"an empty file":   {jobOf(dataset.File{Name: "a", Object: "/a"}, file), false},
		"another version": {jobOf(changed), false},
	} {
		if c.other.ID == plain.ID || (c.other.FleetID() == plain.FleetID()) != c.shares || maps.Equal(c.other.Terms(), plain.Terms()) != c.shares {
			t.Errorf("%s: %v against %v", name, c.other, plain)
		} else if c.shares && c.other.ShapeTag() == plain.ShapeTag() {
			t.Errorf("%s leaves the shape as it was", name)
		}
	}
}
