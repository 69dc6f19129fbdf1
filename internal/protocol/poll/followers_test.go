package poll_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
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

// The liar asks for nothing, and replaces all its visits every five seconds.
func TestOneFollowerCannotKeepEveryPlaceAtAHost(t *testing.T) {
	t.Parallel()
	const places = 16
	h, links := newHost(job.Seal, 4), step.LinkID(0)
	take := func(now time.Duration, e step.Event) []step.Effect {
		h.out.Reset()
		h.Poller.Step(now, e)
		return h.out.Effects
	}
	visit := func(now time.Duration) (seated bool) {
		links++
		hangups := only[step.Hangup](take(now, step.LinkUp{Link: links, Peer: step.Follower, Visit: true}))
		return !slices.ContainsFunc(hangups, func(e step.Hangup) bool { return e.Link == links })
	}
	broken := errors.New("an honest follower has been turned away for ten minutes")
	var liars []step.LinkID
	for now := time.Duration(0); now < 10*time.Minute && broken != nil; now += 5 * time.Second {
		for _, link := range liars {
			take(now, step.LinkDown{Link: link})
		}
		liars = nil
		for range places {
			if visit(now) {
				liars = append(liars, links)
			}
		}
		if visit(now + 2*time.Second) {
			broken = nil
		}
	}
	knownbug.Expect(t, "one-follower-shuts-out-all", broken)
}
