package pipeline

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

// Each read has a whole piece in memory, and so has its saved part.
func TestReadsAreBoundedInBytes(t *testing.T) {
	j, err := job.New(job.Spec{Peers: 3, Files: []dataset.File{{Size: 1e9}}, ChunkSize: 8 << 20, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}})
	if err != nil {
		t.Fatal(err)
	}
	v := &Vault{shared: &shared{job: j}}
	if reads := v.pace(10, 0.001); reads > 2 {
		t.Errorf("a slow vault gets %d reads of 8 MiB at once", reads)
	}
}
