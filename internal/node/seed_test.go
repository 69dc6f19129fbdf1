package node

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/resolve"
)

func TestAWrongCommandLeavesTheVerdictOnTheSeedsAge(t *testing.T) {
	out, seed := filepath.Join(t.TempDir(), "out"), job.NewSeed(time.Now())
	lock, err := state.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	for n, c := range []struct {
		object string
		later  time.Duration
		old    bool
	}{{"/right", 0, false}, {"/wrong", 48 * time.Hour, true}, {"/right", 48 * time.Hour, false}, {"/wrong", 0, true}} {
		j, err := job.New(job.Spec{Peers: 200, ChunkSize: 10, PieceChunks: 10, Rule: job.Quorum, Seed: seed, SeedLife: 24 * time.Hour,
			Declaration: job.Declaration{Byzantine: true, Beta: 0.3, Liars: 0.2, Risk: 1e-9},
			Files:       dataset.ListOf([]dataset.File{{Object: c.object, Size: 1000, Version: "1"}})})
		if err != nil {
			t.Fatal(err)
		}
		old, err := seedIsOld(Config{Resolved: resolve.Resolved{Job: j, VaultAhead: c.later}, Out: out, Log: slog.New(slog.DiscardHandler)})
		if err != nil || old != c.old {
			t.Errorf("in run %d, the seed is old is %t (%v)", n+1, old, err)
		}
	}
}
