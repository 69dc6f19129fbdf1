package agent

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/store"
)

func TestANewSeedMakesNoNewVersionOfWhatALaterTryFinished(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	data := []byte("acgt")
	spec := job.Spec{Peers: 3, ChunkSize: 4, Rule: job.Checksum, Try: 1, Declaration: job.Declaration{Byzantine: true, Beta: 0.34, Liars: 0.34},
		Files: []dataset.File{{Size: 4, Version: "1", Checksum: dataset.Checksum{Algorithm: dataset.SHA256, Sum: "aa"}}}}
	was, err := job.New(spec)
	check(err)
	s, v := &shelf{dir: t.TempDir()}, version{serial: 1}
	check(os.MkdirAll(filepath.Dir(s.path(v)), 0o755))
	st, _, err := node.OpenStore(s.path(v), was, store.Policy{})
	check(err)
	check(st.WritePiece(store.Piece{Root: was.Root(0, data), Settled: true}, data))
	_, err = st.Sync()
	check(err)
	check(st.Publish())
	check(st.Close())

	spec.Seed, spec.Try = "next", 0
	is, err := job.New(spec)
	if check(err); s.storedAs([]version{v}, is).ID != was.ID {
		t.Error("the copy is not kept where it is")
	}
}
