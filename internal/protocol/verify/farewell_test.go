package verify_test

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/coretest"
)

// In their first run both members blamed a hash, and so said farewell with no list of roots.
func TestAFarewellAfterABlameGivesWayToOneThatEndorses(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Checksum, 3, 1, 1)).NewPeer(0).Start()
	for peer := range 2 {
		p.Note(1, p.Notary(peer).SignFarewell(dataset.Hash{}))
	}
	p.Start().Offer(0, coretest.True)
	p.Do(p.State.Published)
	p.Do(p.State.SayFarewell)
	p.Note(1, p.Notary(1).SignFarewell(p.State.Farewell(0).Contents))
	if !p.State.Convincing() || !p.Start().State.Convincing() {
		t.Error("two finished members cannot convince a latecomer")
	}
}
