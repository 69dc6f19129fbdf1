package resolve

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
)

func TestAJobThatWouldNotFitInMemoryIsRefused(t *testing.T) {
	crash, liars := job.Declaration{Beta: 0.3, Risk: 1e-9}, job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375}
	for name, c := range map[string]struct {
		terms   Terms
		peers   int
		size    int64
		refused bool
	}{
		"the largest chunks":            {Terms{Declaration: crash, ChunkSize: 8 << 20}, 800, 40e9, false},
		"larger ones":                   {Terms{Declaration: crash, ChunkSize: 16 << 20}, 3, 1e9, true},
		"with a limit of one's own":     {Terms{Declaration: crash, ChunkSize: 64 << 20, OwnMemoryLimit: true}, 3, 1e9, false},
		"a huge dataset":                {Terms{Declaration: crash, ChunkSize: 10_000}, 800, 2e12, false},
		"30 TB":                         {Terms{Declaration: crash, ChunkSize: 10_000}, 800, 30e12, false},
		"100 TB":                        {Terms{Declaration: crash, ChunkSize: 10_000}, 800, 100e12, true},
		"300 liars":                     {Terms{Declaration: liars, ChunkSize: 10_000}, 800, 40e9, false},
		"300 liars, with large chunks":  {Terms{Declaration: liars, ChunkSize: 1 << 20}, 800, 40e9, true},
		"one liar, with larger samples": {Terms{Declaration: liars, ChunkSize: 8 << 20}, 4, 40e9, true},
	} {
		roster := &fleet.Roster{Peers: make([]fleet.Peer, c.peers)}
		for i := range roster.Peers {
			roster.Peers[i].Key = make(ed25519.PublicKey, ed25519.PublicKeySize)
		}
		_, _, err := JobOf(Listing{Files: dataset.ListOf([]dataset.File{{Size: c.size, Version: `"x"`}})}, c.terms, roster)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "GOMEMLIMIT") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
