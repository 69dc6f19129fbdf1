package fleettest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

const flagChunks = 120

// stopAtCeiling runs the only peer until it waits at --max-reads.
func stopAtCeiling(f *Fleet, limit int, flags ...string) {
	f.Peers.Get(append(flags, "--max-reads", fmt.Sprint(limit))...)
	f.Peers.Await(`"event":"(done|waiting)"`)
	f.Peers[0].Stop()
}

func TestAFlagThatRenamesTheSameBytesKeepsWhatWasSavedAndItsCount(t *testing.T) {
	t.Parallel()
	for _, advised := range [][]string{{"--ignore-etags"}, {"--canonical", "/usual/"}} {
		t.Run(advised[0], func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				data := Chunks(flagChunks, "a")
				f.Vault.Put("a", data)
				sums := []string{"--checksums", f.WriteFile("sums", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(data)))}
				stopAtCeiling(f, flagChunks/2, sums...)
				stopAtCeiling(f, flagChunks/2, slices.Concat(sums, advised)...)
				capped := f.Vault.TakeBill().Total
				f.Peers.Get(slices.Concat(sums, advised)...)
				f.Peers.AwaitDone()
				if all := capped + f.Vault.TakeBill().Total; capped == 0 || capped > flagChunks/2 || all != flagChunks {
					f.Errorf("it read %d chunks under a limit of %d, and %d in all of %d", capped, flagChunks/2, all, flagChunks)
				}
			})
		})
	}
}

func TestACanonicalPathKeepsWhatWasSavedWithNoHash(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(flagChunks, "a"))
		stopAtCeiling(f, flagChunks/2)
		f.Peers.Get("--canonical", "/usual/")
		f.Peers.AwaitDone()
		if read := f.Vault.TakeBill().Total; read > flagChunks {
			f.Errorf("it read %d chunks of %d", read, flagChunks)
		}
	})
}

func TestANewSelectionKeepsTheCountOfReadsAndANewReleaseDoesNot(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const limit = flagChunks / 2
		for _, name := range []string{"a", "b", "c", "d"} {
			f.Vault.Put(name, Chunks(flagChunks, name))
		}
		for _, selection := range [][]string{nil, {"--exclude", "b"}, {"--exclude", "c"}, nil} {
			stopAtCeiling(f, limit, selection...)
		}
		if read := f.Vault.TakeBill().Total; read > limit {
			f.Errorf("it read %d chunks under a limit of %d", read, limit)
		}
		f.Vault.Put("a", Chunks(flagChunks, "new"))
		if stopAtCeiling(f, limit, "--exclude", "b"); f.Vault.TakeBill().Total == 0 {
			f.Error("a new release gets no reads")
		}
	})
}
