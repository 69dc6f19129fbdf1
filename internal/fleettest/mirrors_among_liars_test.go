package fleettest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/knownbug"
	"mete/internal/testsize"
)

const joinsMirrors = "joining their readers in one job"

func startAmongLiars(f *Fleet, nodes Peers, command string, data []byte) {
	sums := f.WriteFile(nodes[0].Name+".sha256", fmt.Appendf(nil, "%x  ref\n", sha256.Sum256(data)))
	for _, p := range nodes {
		p.Start(command, "http://"+p.Name+":x@"+VaultHost+"/ref", "--checksums", sums, "--beta=0.3", "--faults=byzantine")
	}
}

func TestAHashJoinsMirrorsAmongLiarsAndConvictsNoReader(t *testing.T) {
	t.Parallel()
	const members, behind = 7, -1 // of whom two may be faulty. The last node is a follower
	for name, c := range map[string]struct {
		command string
		mirrors []int64
	}{
		"two halves":                  {"get", []int64{1, 2, 1, 2, 1, 2, 1, 2}},
		"agents, of which one is out": {"agent", []int64{1, 2, 2, 2, 2, 2, 2, 2}},
		"a follower's own mirror":     {"agent", []int64{1, 1, 1, 1, 1, 1, 1, 2}},
		"one of three is behind":      {"get", []int64{behind, behind, 1, 1, 2, 2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			testsize.Sample(t, 2)
			Run(t, members, func(f *Fleet) {
				data, old, nodes := Chunks(70, "new"), Chunks(70, "old"), slices.Concat(f.Peers, f.Followers(1))
				serveOwnMirrors(f, nodes, data, func(i int) (int64, []byte) {
					if c.mirrors[i] == behind {
						return behind, old
					}
					return c.mirrors[i], data
				})
				if startAmongLiars(f, nodes, c.command, data); c.command == "agent" {
					nodes.AwaitCurrent()
				} else {
					nodes.AwaitDone()
					nodes.AwaitExit(0)
				}
				for _, p := range nodes {
					if convicts := p.Events(event.Convicted); len(convicts) > 0 {
						f.Errorf("%s convicts %s", p.Name, convicts[0].Peer)
					}
				}
			})
		})
	}
}

func TestReadersOfTwoMirrorsJoinUpThoughOneMemberIsDown(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(60, "ref")
		serveMirrors(f, data, data)
		startAmongLiars(f, f.Peers[:3], "get", data)
		time.Sleep(3 * time.Minute)
		var broken error
		for _, p := range f.Peers[:3] {
			if p.Count(DoneEvent) == 0 {
				broken = fmt.Errorf("%s waits, though only one member is down, as was declared", p.Name)
			}
		}
		startAmongLiars(f, f.Peers[3:], "get", data) // the way on
		f.Peers.AwaitDone()
		knownbug.Expect(f.T, "one-absent-member-strands-mirrors", broken)
	})
}

// The first member stands for a liar that says that it reads another mirror. To the second it looks no different.
func TestNoMoreMembersThanMayLieMoveNoPeerThatIsStillNeeded(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data := Chunks(60, "ref")
		serveMirrors(f, data, data)
		startAmongLiars(f, f.Peers[:3], "get", data)
		f.Peers[0].Await(joinsMirrors)
		time.Sleep(2 * time.Minute)
		for _, p := range f.Peers[1:3] {
			if p.Count(joinsMirrors) > 0 {
				f.Errorf("%s has left the job that the last member is to join", p.Name)
			}
		}
		startAmongLiars(f, f.Peers[3:], "get", data)
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}
