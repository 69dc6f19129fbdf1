package replica

import (
	"crypto/md5"
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

// Only its reader tries the presumed sum of a file of one piece. A file that was saved in several has had no such reader.
func TestAFileThatBecomesOnePieceIsHeldToItsPresumedSum(t *testing.T) {
	t.Parallel()
	for _, packed := range []bool{false, true} {
		for _, matches := range []bool{false, true} {
			presumed := func(s *job.Spec) {
				data := content(s.Files[0])
				if byCrashRule(s); !matches {
					data[0] ^= 1
				}
				s.Packed, s.Files[0].Checksum = packed, dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data))).WithPresumed(true)
			}
			out := save(t, newJob(t, presumed), 10, true)
			for peers := 11; peers <= 12; peers++ { // the second job imports from the first
				j := newJob(t, func(s *job.Spec) { presumed(s); s.Peers, s.PieceChunks = peers, 1000 })
				if j.Layout.Packed(0) != packed {
					t.Fatalf("packed: %t, want %t", !packed, packed)
				}
				imported, err := Import(t.Context(), out, j, depot.Policy{}, nil)
				if check(t, err); (imported.Bytes > 0) != matches {
					t.Errorf("packed: %t; matches: %t; %d bytes are taken as settled", packed, matches, imported.Bytes)
				}
				work(t, out, j, func(d *depot.Depot) { // the sum may turn out to be none
					if kept := len(d.Salvaged(0)); !matches && kept != 100 {
						t.Errorf("packed: %t; a reader is spared %d chunks of 100", packed, kept)
					}
				})
			}
		}
	}
}
