package pipeline

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

func TestSecondReadsAndSpotChecksShareTheMemoryForReads(t *testing.T) {
	t.Parallel()
	const chunk = 2 << 20
	j, err := job.New(job.Spec{Peers: 5, ChunkSize: chunk, PieceChunks: 1, Rule: job.Quorum, Files: dataset.ListOf([]dataset.File{{Size: 100 * chunk, Version: "1"}}),
		Declaration: job.Declaration{Byzantine: true, Beta: 0.3, Liars: 0.3, Risk: 1e-9}})
	must(t, err)
	r := newRig(t, j, Config{ReadTwice: true}, nil)
	if most := (2*r.vault.pacer.mostRequests + verify.SampleSize(j)) * chunk; most > maxReadingBytes {
		t.Errorf("reads may take %d MiB", most>>20)
	}
}
