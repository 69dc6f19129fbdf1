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
				data := content(s.Files.At(0))
				if byCrashRule(s); !matches {
					data[0] ^= 1
				}
				s.Packed, s.Files.Slice()[0].Checksum = packed, dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data))).WithPresumed(true)
			}
			out := save(t, newJob(t, presumed), 10, true)
			for peers := 11; peers <= 12; peers++ { // the second job imports from the first
				j := newJob(t, func(s *job.Spec) { presumed(s); s.Peers, s.PieceChunks = peers, 1000 })
				if j.Layout.Packed(0) != packed {
					t.Fatalf("packed: %t, want %t", !packed, packed)
				}
				stands := depot.Policy{ConfirmSum: func(f dataset.File) (dataset.Checksum, error) { return f.Checksum.WithPresumed(false), nil }}
				imported, err := takeUp(t.Context(), out, j, stands, nil)
				if check(t, err); (imported.Bytes > 0) != matches {
					t.Errorf("packed: %t; matches: %t; %d bytes are taken as settled", packed, matches, imported.Bytes)
				}
			}
			j := newJob(t, func(s *job.Spec) { presumed(s); s.Peers, s.PieceChunks = 13, 1000 })
			none := depot.Policy{ConfirmSum: func(dataset.File) (dataset.Checksum, error) { return dataset.Checksum{}, nil }}
			if imported, err := takeUp(t.Context(), out, j, none, nil); err != nil || imported.Bytes != 1000 {
				t.Errorf("packed: %t; where the sum turns out to be none, %d bytes are kept (%v)", packed, imported.Bytes, err)
			}
		}
	}
}
