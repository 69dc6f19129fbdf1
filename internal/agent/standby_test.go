package agent

import (
	"io/fs"
	"os"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAFolderThatOnlyOneVersionListsNeedOnlyFitTheOther(t *testing.T) {
	t.Parallel()
	s, serial := &versions{dir: t.TempDir()}, 0
	publish := func(files ...dataset.File) version {
		files = append(files, dataset.File{Name: "sub/empty", Version: "1"})
		j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf(files), ChunkSize: 4, PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
		if err != nil {
			t.Fatal(err)
		}
		serial++
		v := versionOf(serial, j)
		st, _, err := depot.OpenStore(s.path(v), j, depot.Policy{})
		if err == nil {
			defer st.Close()
			err = st.Publish()
		}
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
	unlisted := publish()
	if err := os.Chmod(s.path(unlisted)+"/sub", 0o755); err != nil {
		t.Fatal(err)
	}
	for folder, want := range map[dataset.File]bool{
		{Name: "sub", Mode: fs.ModeDir | 0o755}: true, {Name: "sub", Mode: fs.ModeDir | 0o700}: false, {Name: "new", Mode: fs.ModeDir | 0o755}: false,
	} {
		if got := s.sameEntries(unlisted, publish(folder), true); got != want {
			t.Errorf("with %s listed as %v, same is %t", folder.Name, folder.Mode, got)
		}
	}
}
