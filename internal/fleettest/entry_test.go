package fleettest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"mete/internal/knownbug"
)

func TestNodesMeetThroughAnAgentThatHasNotBegunTheJob(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(300, "a"))
		nodes, flags := f.Joiners(9), []string{"--members", "8", "--settle", "0s"}
		f.Net.Alias("mete.svc", nodes[0].Name)
		hour := time.Now().UTC().Add(5 * time.Hour).Hour()
		nodes[0].Agent(append(flags, "--hours", fmt.Sprintf("%02d:00-%02d:30 UTC", hour, hour))...)
		nodes[1:].Agent(flags...)
		nodes[1:].AwaitCurrent()
	})
}

func TestNewMembersGiveNodesThatAreCutOffNoNewPicks(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1000, "a"))
		nodes := f.Joiners(2)
		for members := 20; members < 23; members++ {
			nodes.Get("--members", fmt.Sprint(members))
			time.Sleep(100 * time.Second)
			nodes.Await(`"waiting".*--overdraft`)
			for _, p := range nodes {
				p.Stop()
			}
			if bill := f.Vault.TakeBill(); members > 20 && bill.Total > 0 {
				f.Errorf("under --members %d they read %v more", members, bill.ByReader)
			}
		}
	})
}

// The members' done messages, which would convince it, are signed for the old roster's job.
func TestFinishedFollowersServeALateOneUnderANewRoster(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		f.Vault.Put("a", Chunks(300, "a"))
		followers, flags := f.Followers(3), []string{"--faults", "byzantine", "--beta", "0.2"}
		finished, late := followers[:2], followers[2]
		finished.Get(slices.Concat(flags, stay)...)
		f.Peers.Get(flags...)
		finished.AwaitDone()
		f.Peers.AwaitExit(0)
		addMember(f).Get(flags...)
		late.Get(flags...)
		var broken error
		if !Until(func() bool { return late.Count(DoneEvent) > 0 }) {
			broken = errors.New("it waits beside two followers that have the data")
			f.Peers.Get(flags...)
			late.AwaitDone()
		}
		knownbug.Expect(f, "new-roster-strands-last-followers", broken)
	})
}

func TestFollowersKeepTheJobThatTheMembersHaveEndorsed(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		f.Vault.Put("a", Chunks(churnChunks, "a"))
		followers, flags := f.Followers(3), []string{"--faults", "byzantine", "--beta", "0.2", "--join", "f0:7946"}
		finished, fetching, late := followers[0], followers[1], followers[2]
		finished.Get(slices.Concat(flags, stay)...)
		f.Peers.Get(flags[:4]...)
		finished.AwaitDone()
		f.Peers.AwaitExit(0)
		fetching.Get(slices.Concat(flags, slowly)...).Await(`"saved"`)
		time.Sleep(10 * time.Second)
		f.Edit("rekey", "p0")
		late.Get(flags...)
		fetching.AwaitDone()
	})
}
