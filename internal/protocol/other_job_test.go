package protocol_test

import (
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

func TestAPollAboutOtherDataShowsNoNeed(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells()
	r.say(r.connect(last, false, true), &wire.Poll{Job: dataset.Hash{1}})
	if !r.leavesWithin(11*time.Minute, lastOne(refuses, releases)) {
		t.Error("the peer stays for a partner that has finished, and gone on to another job")
	}
}
