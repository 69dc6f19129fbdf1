package poll_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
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

// The liar replaces all its visits every five seconds, and calls more often than it has places. An honest follower calls once in that time.
func TestOneFollowerCannotKeepEveryPlaceAtAHost(t *testing.T) {
	t.Parallel()
	const places, turn, renewal = 16, 10 * time.Second, 5 * time.Second
	for name, c := range map[string]struct {
		asks  bool
		limit time.Duration
	}{"it asks for nothing": {false, time.Minute}, "it asks for a piece": {true, 10 * time.Minute}} {
		h, links, seated := newHost(job.Seal, 4), step.LinkID(0), map[step.LinkID]bool{}
		take := func(now time.Duration, e step.Event) {
			h.out.Reset()
			h.Poller.Step(now, e)
			for _, hangup := range only[step.Hangup](h.out.Effects) {
				delete(seated, hangup.Link)
			}
		}
		visit := func(now time.Duration, asks bool) step.LinkID {
			links++
			seated[links] = true
			if take(now, step.LinkUp{Link: links, Peer: step.Follower, Visit: true}); asks {
				take(now, step.Received{Link: links, Message: &wire.Want{Pieces: []int{0}}})
			}
			return links
		}
		var honest step.LinkID
		for now, came := time.Duration(0), time.Duration(0); !seated[honest] || now-came < turn; now += renewal {
			if now > c.limit {
				t.Fatalf("%s: an honest follower has had no whole turn in %v", name, c.limit)
			}
			for _, link := range slices.Sorted(maps.Keys(seated)) {
				if link != honest {
					take(now, step.LinkDown{Link: link})
					delete(seated, link)
				}
			}
			for range places + 3 {
				visit(now, c.asks)
			}
			if !seated[honest] {
				honest, came = visit(now, true), now
			}
			if len(seated) > places {
				t.Fatalf("%s: the host has %d followers", name, len(seated))
			}
		}
	}
}
