package replica

import (
	"fmt"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

func TestTheOutgoingFilesAreJudgedWithoutTheOthers(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Quorum, job.Crash} {
		release := func(version string) *job.Job {
			return newJob(t, func(s *job.Spec) {
				if s.Files[1].Version = version; rule == job.Crash {
					s.Rule, s.Declaration = rule, job.Declaration{Beta: 0.3, Risk: 1e-9}
				}
				for n := range 30 {
					s.Files = append(s.Files, dataset.File{Name: fmt.Sprintf("f%02d", n), Size: 5, Version: "1"})
				}
			})
		}
		first := release("1")
		out := save(t, first, first.Layout.Pieces(), true)
		few := open(t, out).outgoing(release("2"))
		if len(few.Job.Files) != 2 || !few.matcher(t.Context())("b/c") || !few.matcher(t.Context())("empty") {
			t.Errorf("under the %v rule it does not know just the changed file and the empty one: %v", rule, few.Job.Files)
		}
		if rot(t, filepath.Join(out, "b/c"), 1000); few.matcher(t.Context())("b/c") {
			t.Error("an edit went unseen")
		}
		if done, _ := few.reclaimAlone(t.Context()); done {
			t.Error("it judged a copy that is not on its way out")
		}
	}
}
