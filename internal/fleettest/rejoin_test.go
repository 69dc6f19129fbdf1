package fleettest

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"mete/internal/knownbug"
)

// Outside AWS, the same bytes make a new job each time that they are uploaded. Nodes that began before that join those that began after it.

func TestAFollowerFinishesBesideAMemberThatLingersFromBeforeAnUpload(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newGateway(f)
		s.start(f.Peers[0], "get", stay...).Await(DoneEvent)
		for _, follower := range f.Followers(3) {
			s.put("a", s.uploaded)
			s.start(follower, "get").AwaitExit(0)
			follower.AwaitDone()
		}
	})
}

func TestANodeWithNoRosterFinishesAfterARepeatedUpload(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		s, nodes := newGateway(f), f.Joiners(4)
		for _, p := range nodes[1:] {
			s.start(p, "get", "--members", "4", "--linger", "1h")
		}
		nodes[1:].AwaitDone()
		s.put("a", s.uploaded)
		s.start(nodes[0], "get", "--members", "4", "--timeout", "2m").AwaitExit(0)
		nodes[0].AwaitDone()
	})
}

func TestFinishedMembersStayThoughAnObjectIsUploadedYetAgain(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s, late, flags := newGateway(f), f.Peers[2], []string{"--beta", "0.34", "--patience", "1s"}
		for _, p := range f.Peers[:2] {
			s.start(p, "get", flags...)
		}
		f.Peers[:2].AwaitDone()
		s.put("a", s.uploaded)
		again := sync.OnceFunc(func() { s.put("a", s.uploaded) })
		s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") != "" && f.Peers[0].Count(`"event":"job"`) > 1 {
				again()
			}
			return false
		})
		if s.start(late, "get", flags...).Await(DoneEvent + "|run again"); late.Count(DoneEvent) == 0 { // its own read met the upload
			late.AwaitExit(1)
			s.start(late, "get", flags...)
		}
		late.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}

// The last member could not finish the new job, and would take the old one's only source away.
func TestALateFollowerDrawsNobodyFromOneThatIsFetching(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s, followers := newGateway(f), f.Followers(2)
		s.start(f.Peers[0], "get", stay...)
		for _, p := range f.Peers[1:] {
			s.start(p, "get")
		}
		f.Peers[1:].AwaitExit(0)
		s.start(followers[0], "get", slowly...).Await(`"event":"job"`)
		time.Sleep(time.Second)
		s.put("a", s.uploaded)
		s.start(followers[1], "get").Await(`"mismatch"`)
		followers[0].AwaitExit(0)
	})
}

func TestALateFollowerDrawsNobodyToAJobThatTooFewCouldRead(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s, followers := newGateway(f), f.Followers(2)
		away, late := followers[0], followers[1]
		s.start(away, "get").Await(`"event":"start"`)
		f.Net.Pause(away.Name)
		s.start(f.Peers[0], "get", stay...)
		for _, p := range f.Peers[1:] {
			s.start(p, "get")
		}
		f.Peers[1:].AwaitExit(0)
		s.put("a", s.uploaded)
		s.start(late, "get").Await(`"mismatch"`)
		time.Sleep(2 * time.Minute)
		f.Net.Heal()
		away.AwaitDone()
		var broken error
		if late.Count(DoneEvent) == 0 {
			broken = errors.New("the late follower waits beside a member that has the same bytes")
		}
		knownbug.Expect(f, "midsync-reupload-strands-member", broken)
	})
}

func TestAGetFinishesThoughItsOwnReadMeetsTheSameBytesUploadedAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newGateway(f)
		again := sync.OnceFunc(func() { s.put("a", s.uploaded) })
		s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") != "" {
				again()
			}
			return false
		})
		knownbug.Expect(f, "reupload-stops-unfinished-get", refusalOf(s.start(f.Peers[0], "get"), "written again"))
	})
}
