package poll_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

func TestFollowersTakeFewPlacesAtAHostAndNoMembers(t *testing.T) {
	t.Parallel()
	const members, followers = 2, 1000
	p := coretest.NewStage(coretest.Config(job.Seal, 4, 1, 4)).NewPeer(0).Start()
	p.Step(step.LinkUp{Link: 1, Peer: 1, Visit: true})
	for n := range followers {
		p.Step(step.LinkUp{Link: step.LinkID(members + 1 + n), Peer: step.Follower, Visit: true})
	}
	p.Step(step.LinkUp{Link: 2, Peer: 2, Visit: true})
	kept := followers
	for _, effect := range p.Drain() {
		if e, ok := effect.(step.Hangup); ok {
			if kept--; e.Link <= members {
				t.Errorf("member %d lost its place", e.Link)
			}
		}
	}
	if kept != 16 {
		t.Errorf("it hosts %d followers", kept)
	}
}
