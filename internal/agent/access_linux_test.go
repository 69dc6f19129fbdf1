package agent

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAChmodJustBeforeTheLinkMovesHoldsInTheNextVersion(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	must(err)
	defer s.close()
	defer s.access.close()
	o, err := s.overrides()
	must(err)
	release := func(serial int, content string) version {
		j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{{Name: "f", Version: content}})})
		must(err)
		v := versionOf(serial, j)
		st, _, err := depot.OpenStore(s.path(v), j, depot.Policy{Output: depot.Output{Overrides: o}})
		must(err)
		must(errors.Join(st.Publish(), st.Close()))
		return v
	}
	must(s.show(choiceOf(release(1, "a"))))
	next, copies := release(2, "b"), o.Copies
	chmod := sync.OnceFunc(func() { must(os.Chmod(s.link()+"/f", 0o600)) })
	o.Copies = func() []string { chmod(); return copies() } // which a switch first calls when it has looked at the version in use
	must(s.show(choiceOf(next)))
	info, err := os.Stat(s.link() + "/f")
	if must(err); info.Mode() != 0o600 {
		t.Errorf("the file has mode %v", info.Mode())
	}
}
