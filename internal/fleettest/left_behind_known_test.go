package fleettest

import (
	"errors"
	"testing"

	"mete/internal/knownbug"
)

// The upload makes a new version, in which the member's get takes no part.
func TestAFollowerFinishesBesideAMemberThatLingersFromBeforeAnUpload(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, follower := newGateway(f), f.Followers(1)[0]
		s.start(f.Peers[0], "get", stay...).Await(DoneEvent)
		s.put("a", s.uploaded)
		s.start(follower, "get")
		var broken error
		if !Until(func() bool { return follower.Count(DoneEvent) > 0 }) {
			broken = errors.New("it waits beside a member that has the same bytes")
			follower.Await(`"mismatch"`)
		}
		knownbug.Expect(f, "midsync-reupload-strands-member", broken)
	})
}

// With no roster, the new runs have never seen it in a seat.
func TestAHolderThatIsCutOffAcrossAReleaseIsWaitedFor(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(churnChunks, "monday"))
		nodes, flags := f.Joiners(5), []string{"--members", "5"}
		away, rest := nodes[0], nodes[1:]
		away.Get(append(flags, slowly...)...)
		rest.Get(flags...)
		rest.AwaitDone()
		away.Await(`"role":"member"`)
		f.Net.Pause(away.Name)
		f.Vault.Put("a", Chunks(churnChunks, "tuesday"))
		for _, p := range rest {
			p.Stop()
			p.Get(flags...)
		}
		rest.AwaitDone()
		var broken error
		if Until(rest[0].Exited) {
			broken = errors.New("the others have left without it")
		}
		knownbug.Expect(f, "release-forgets-holder", broken)
	})
}
