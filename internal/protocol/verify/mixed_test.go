package verify_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/sim"
	"mete/internal/wire"
)

func TestTooManyConvictsAreForgivenOnlyIfEveryFileHasAChecksum(t *testing.T) {
	t.Parallel()
	for _, summed := range []bool{false, true} {
		c := coretest.Config(job.Checksum, 7, 1, 1)
		c.Files = append(c.Files, sim.File{Size: c.Files[0].Size, Checksum: summed})
		p := coretest.NewStage(c).NewPeer(0).Start()
		for liar := 1; liar <= 2; liar++ {
			for seq, v := range []coretest.Version{coretest.Forged, coretest.Other} {
				p.Note(liar, p.Notary(liar).SignClaims(seq, []wire.Claim{{Piece: liar - 1, Root: p.Root(liar-1, v)}}))
			}
		}
		if p.State.Ledger.Convicts() != 2 || p.State.Halted() == summed {
			t.Errorf("every file has a checksum: %t; after %d convictions the failure is %q", summed, p.State.Ledger.Convicts(), p.Err)
		}
	}
}
