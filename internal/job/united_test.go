package job

import (
	"strings"
	"testing"

	"mete/internal/dataset"
)

func TestAJobIsUnitedOnlyWithItsOwnHashes(t *testing.T) {
	t.Parallel()
	of := func(digit string, united bool) *Job {
		file := dataset.File{Size: 1, Version: "1", Checksum: dataset.NewChecksum(dataset.SHA256, strings.Repeat(digit, 64))}
		j, err := New(Spec{Peers: 3, ChunkSize: 1, Rule: Crash, Declaration: Declaration{Beta: 0.3, Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{file}), AnyVersion: united})
		if err != nil {
			t.Fatal(err)
		}
		return j
	}
	for digit, want := range map[string]bool{"a": true, "b": false} {
		j := of("a", false)
		if shares, united := j.SharesUnitedJob(of(digit, true).Terms()); shares != want || united != want {
			t.Errorf("it would follow a job with the hash %s: %t", digit, !want)
		}
	}
}

func TestReadersOfAllMirrorsHaveTheSamePartners(t *testing.T) {
	t.Parallel()
	seeds := map[dataset.Hash]bool{}
	for _, version := range []string{"1", "2"} {
		for _, united := range []bool{false, true} {
			file := dataset.File{Size: 1, Version: version, Checksum: dataset.NewChecksum(dataset.SHA256, strings.Repeat("a", 64))}
			j, err := New(Spec{Peers: 60, ChunkSize: 1, Rule: Crash, Declaration: Declaration{Beta: 0.3, Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{file}), AnyVersion: united})
			if err != nil {
				t.Fatal(err)
			}
			seeds[j.RingSeed()] = true
		}
	}
	if len(seeds) != 1 {
		t.Errorf("two mirrors and their united job have %d rings", len(seeds))
	}
}
