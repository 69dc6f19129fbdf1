package depot

import (
	"testing"

	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

// Rot that undoes a forgery is rare. Another program that writes the true file need not be.
// A piece that is settled may have a wrong root too, from a read that was damaged on its way.
func TestAChecksumVouchesOnlyForTheBytesThatWereStored(t *testing.T) {
	for rule, settled := range map[job.Rule]bool{job.Checksum: false, job.Crash: true} {
		j, s, recovered := open(t, memfs.New())
		j.Rule = rule
		d := New(s, recovered, &protocol.Config{Job: j})
		forged := store.Piece{Root: j.Root(0, []byte("evil")), Settled: settled}
		hash := func() step.Hashed { return d.Hash(step.Hash{To: 1}, make([]byte, 4)) }
		if err := d.WritePiece(forged, []byte("evil")); err != nil || hash().Failed {
			t.Fatalf("%s: the piece cannot be stored and hashed: %v", rule, err)
		}
		if err := s.WritePiece(forged, []byte("good")); err != nil || !hash().Failed {
			t.Errorf("%s: other bytes than the root's were hashed: %v", rule, err)
		}
	}
}
