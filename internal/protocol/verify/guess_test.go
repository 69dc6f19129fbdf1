package verify_test

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

func TestAWrongGuessGivesWayToAnOlderCopyThatTheSealFinds(t *testing.T) {
	p := NewStage(Config(job.Seal, 2, 0, 4)).NewPeer(0)
	p.Disk[0] = Slot{Version: Forged}
	p.Config.Reuse.Earlier = func(piece int, _ []dataset.Hash) bool { return piece == 0 }
	p.Watch = func(e step.Effect) {
		if load, ok := e.(step.Load); ok && load.Truth == p.Root(0, True) { // the disk copies it from there
			p.Disk[0] = Slot{Version: True, Saved: true}
		}
	}
	p.Start()
	for page, end := p.Job.Pages(); page < end; page++ {
		p.Offer(page, True)
	}
	if !p.State.Good().Has(0) {
		t.Error("the piece must be fetched again")
	}
}
