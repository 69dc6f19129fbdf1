package job

import (
	"testing"

	"mete/internal/dataset"
)

func TestOnlyLargeJobsWithNoQuorumsAreReadInRuns(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rule       Rule
		peers, run int
	}{{Crash, 4, 16}, {Crash, 200, 4}, {Crash, 800, 1}, {Quorum, 4, 1}, {Checksum, 4, 1}} { // the file has no checksum
		spec := Spec{Peers: c.peers, Files: dataset.ListOf([]dataset.File{{Size: 40e9}}), ChunkSize: 10000, PieceChunks: 100, Rule: c.rule}
		if c.rule.Signed() {
			spec.Declaration = Declaration{Byzantine: true, Beta: 0.3, Liars: 0.3, Risk: 1e-9}
		}
		j, err := New(spec)
		if err != nil {
			t.Fatal(err)
		}
		if got := j.ReaderOrders().Round() / c.peers; got != c.run {
			t.Errorf("%d peers under the %s rule read runs of %d pieces, want %d", c.peers, c.rule, got, c.run)
		}
	}
}
