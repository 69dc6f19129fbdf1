package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/sorted"
)

func TestFilesInDoubtAreJudgedByTheirFactsAlone(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Quorum, job.Crash} {
		release := func(version string) *job.Job {
			return newJob(t, func(s *job.Spec) {
				if s.Files.Slice()[1].Version = version; rule == job.Crash {
					s.Rule, s.Declaration = rule, job.Declaration{Beta: 0.3, Risk: 1e-9}
				}
				for n := range 30 {
					s.Files = dataset.ListOf(append(s.Files.Slice(), dataset.File{Name: fmt.Sprintf("f%02d", n), Size: 5, Version: "1"}))
				}
			})
		}
		first := release("1")
		out := save(t, first, first.Layout.Pieces(), true)
		doubted := sorted.NewSet()
		doubted.Add("b/c")
		doubted.Add("empty")
		intact, err := byFacts(t.Context(), out)(out, doubted)
		if check(t, err); !intact("b/c") || !intact("empty") {
			t.Errorf("under the %v rule it does not know a file, or an empty one", rule)
		}
		check(t, os.WriteFile(filepath.Join(out, "empty"), []byte("x"), 0))
		if rot(t, filepath.Join(out, "b/c"), 1000); intact("b/c") || intact("empty") {
			t.Error("an edit went unseen")
		}
	}
}
