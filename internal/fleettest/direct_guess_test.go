package fleettest

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"
)

func TestTheDirectRuleKeepsNoGuessThatItsHashNeverJudged(t *testing.T) {
	for _, finished := range []bool{true, false} {
		t.Run(fmt.Sprint("finished=", finished), func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				seal, next := filepath.Join(f.Dir, "seal"), Chunks(flagChunks, "new")
				run := func(flags ...string) {
					f.Peers.Get(flags...)
					f.Peers.Await(`"event":"(done|waiting)"`)
					for _, p := range f.Peers {
						p.Stop()
					}
				}
				f.Vault.Put("a", Chunks(flagChunks, "old"))
				f.Mete("seal", "--from", filepath.Join(f.Dir, DataName), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(4*ChunkSize))
				run("--seal", seal, "--linger", "1h", "--max-reads", map[bool]string{true: "1000", false: "30"}[finished])
				f.Vault.Put("a", next)
				run("--rule", "direct", "--max-reads", "1", "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(next))))
				f.Peers.Get("--rule", "direct")
				f.Peers.AwaitDone()
			})
		})
	}
}
