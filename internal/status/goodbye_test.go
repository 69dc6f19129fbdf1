package status

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"mete/internal/fleet"
	"mete/internal/knownbug"
	"mete/internal/mesh"
	"mete/internal/testsize"
)

// acquaint gives a Host the addresses of f0, f1 and so on, as its links would.
func acquaint(h *mesh.Host, nodes int) {
	for i := range nodes {
		h.Met(fmt.Sprintf("f%d:1", i), "")
	}
}

func TestACrashedNodeStaysDownWhileAllOthersAreReplaced(t *testing.T) {
	inTown(t, 0, func(c *town) {
		nodes := testsize.Pick(24, 200)
		hosts := c.followers(nodes+1, testsize.Pick(time.Second, 10*time.Second))
		hosts[nodes].Close()
		for i := range nodes {
			acquaint(hosts[i], nodes)
			hosts[i].Leave()
			hosts[i].Close()
			name := fmt.Sprint("f", i)
			hosts[i] = c.host(name, must(c.access(name).Identity(c.roster, nil)))
			acquaint(hosts[i], nodes)
			ctx, stop := context.WithTimeout(c.Context(), time.Second/2)
			hosts[i].Introduce(ctx, "")
			stop()
		}
		c.expect(c.watcher(), Standings{Current: nodes, Down: 1})
		entries := 0
		for _, h := range hosts[:nodes] {
			entries += len(h.SaveRoll().Entries)
		}
		if c.Log(entries, "entries"); entries > 40*nodes {
			c.Errorf("the rolls of %d nodes have grown to %d entries", nodes, entries)
		}
		time.Sleep(mesh.EnrolledFor)
		if v := c.watcher().Refresh(c.Context()); v.Nodes.Down > 0 {
			c.Errorf("a day later, status says %s", v.Nodes.text())
		}
	})
}

// holds reports whether a Host has the run with a token on its roll.
func holds(h *mesh.Host, token string) bool {
	for e := range h.SaveRoll().Entries {
		if e.Token == token && e.IsExpected() {
			return true
		}
	}
	return false
}

func TestACrashedNodeStaysDownWhileAllThatKnewItCrashInTurn(t *testing.T) {
	for _, members := range []int{0, 12} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			inTown(t, members, func(c *town) {
				const nodes = 12
				hosts := c.members
				for _, m := range hosts {
					m.TrustMembers(func() bool { return true })
				}
				followers := c.followers(nodes+1-members, time.Second)
				crashed := followers[nodes-members]
				if crashed.Close(); members == 0 {
					hosts = followers[:nodes]
				}
				for i := range hosts {
					acquaint(hosts[i], nodes-members)
				}
				for i := range hosts { // each returns with an empty disk
					time.Sleep(11 * time.Minute)
					hosts[i].Close()
					if name := fmt.Sprint("f", i); members == 0 {
						hosts[i] = c.host(name, must(c.access(name).Identity(c.roster, nil)))
						acquaint(hosts[i], nodes)
						c.introduce(hosts[i])
					} else {
						hosts[i] = c.member(c.roster.Peers[i].Name)
						hosts[i].TrustMembers(func() bool { return true })
					}
				}
				c.expect(c.watcher(), Standings{Current: nodes, Down: 1})
			})
		})
	}
}

func TestAReplacedRunStaysReplacedWhenItsSuccessorLeaves(t *testing.T) {
	for name, row := range map[string]struct {
		members int
		honest  bool
	}{"no roster": {0, true}, "honest members": {12, true}, "members that may lie": {12, false}} {
		t.Run(name, func(t *testing.T) {
			inTown(t, row.members, func(c *town) {
				c.report.Job.Byzantine = !row.honest
				for _, m := range c.members {
					m.TrustMembers(func() bool { return row.honest })
				}
				const nodes, kept = 16, 12
				hosts := c.followers(nodes, time.Second)
				for i := range hosts {
					acquaint(hosts[i], nodes)
					if i >= kept {
						c.introduce(hosts[i])
					}
				}
				time.Sleep(time.Minute)
				for i := kept; i < nodes; i++ {
					hosts[i].Close()
					name := fmt.Sprint("f", i)
					next := c.host(name, must(c.access(name).Identity(c.roster, nil)))
					acquaint(next, 4)
					c.introduce(next)
					next.Leave()
					next.Close()
				}
				c.expect(c.watcher(), Standings{Current: row.members + kept})
				time.Sleep(11 * time.Minute) // in which the heirs offer their rolls again
				c.expect(c.watcher(), Standings{Current: row.members + kept})

				third := c.host("f15", must(c.access("f15").Identity(c.roster, nil)))
				c.introduce(third)
				third.Close()
				c.expect(c.watcher(), Standings{Current: row.members + kept, Down: 1})
			})
		})
	}
}

func TestACrashedNodeStaysDownWhenAllThatKnowItAreLostTogether(t *testing.T) {
	inTown(t, 5, func(c *town) {
		crashed := c.followers(1, time.Second)[0]
		crashed.Close()
		for i, m := range c.members {
			if holds(m, crashed.Token()) {
				m.Close()
				c.member(c.roster.Peers[i].Name)
			}
		}
		var broken error
		if c.watcher().Refresh(c.Context()).Nodes.Down == 0 {
			broken = errors.New("status has forgotten it")
		}
		knownbug.Expect(c, "lost-witnesses-hide-crash", broken)
	})
}

// whileMembersAreDown stops the members, and after a while brings them back with their rolls.
func (c *town) whileMembersAreDown(while func()) {
	var saved []mesh.SavedRoll
	for _, m := range c.members {
		saved = append(saved, m.SaveRoll())
		m.Close()
	}
	while()
	time.Sleep(10 * time.Minute)
	for i, roll := range saved {
		c.member(c.roster.Peers[i].Name).RestoreRoll(roll)
	}
	time.Sleep(3 * time.Minute)
}

func TestFollowersKeepGoodbyesForMembersThatAreDown(t *testing.T) {
	inTown(t, 5, func(c *town) {
		hosts := c.followers(8, time.Second)
		for _, h := range hosts {
			acquaint(h, len(hosts))
		}
		c.whileMembersAreDown(func() {
			hosts[1].Close()
			for _, h := range hosts[2:] {
				h.Leave()
				h.Close()
			}
		})
		c.expect(c.watcher(), Standings{Current: 6, Down: 1})
	})
}

func TestAGoodbyeReachesItsHoldersAfterAMemberIsRemoved(t *testing.T) {
	inTown(t, 4, func(c *town) {
		follower, whole := c.followers(1, time.Second)[0], c.roster
		c.roster = must(fleet.NewRoster(whole.Seed, whole.Peers[1:]))
		c.roster.Trust = whole.Trust
		must(0, follower.Stay(must(c.access("f0").Identity(c.roster, nil))))
		c.introduce(follower)
		follower.Leave()
		for _, m := range c.members[1:] {
			if holds(m, follower.Token()) {
				c.Error("a member still expects the follower")
			}
		}
	})
}

func TestANodeThatIsStoppedAfterAllOthersIsNotDown(t *testing.T) {
	inTown(t, 3, func(c *town) {
		last := c.followers(1, time.Second)[0]
		c.whileMembersAreDown(func() {
			last.Leave()
			last.Close()
		})
		var broken error
		if c.watcher().Refresh(c.Context()).Nodes.Down > 0 {
			broken = errors.New("nobody has heard its goodbye")
		}
		knownbug.Expect(c, "unheard-goodbye-counts-as-down", broken)
	})
}

func TestAMemberTakesOnlyGoodbyesFromAFollower(t *testing.T) {
	inTown(t, 3, func(c *town) {
		liar, now := c.followers(1, time.Second)[0], mesh.Meeting{At: time.Now()}
		entries := map[mesh.RollEntry]mesh.Meeting{{Run: mesh.Run{Name: "ghost#1", Address: "ghost:1", Token: "ghost"}}: now}
		for i := range mesh.MaxDirectory - 1 {
			entries[mesh.RollEntry{Secret: fmt.Sprint(i)}] = now
		}
		liar.RestoreRoll(mesh.SavedRoll{Entries: entries})
		time.Sleep(time.Minute)
		for _, m := range c.members {
			if taken := len(m.SaveRoll().Entries); holds(m, "ghost") || !holds(m, liar.Token()) || taken > mesh.MaxDirectory/2 {
				c.Errorf("a member has %d entries, and the ghost: %v", taken, holds(m, "ghost"))
			}
		}
	})
}

func TestMembersHandTheirRollsOnOnlyIfNoneMayLie(t *testing.T) {
	for _, honest := range []bool{true, false} {
		t.Run(fmt.Sprint("honest ", honest), func(t *testing.T) {
			inTown(t, 5, func(c *town) {
				c.followers(1, time.Second)[0].Close()
				var heir *mesh.Host
				for _, m := range c.members {
					if m.RollVersion() == "" {
						heir = m
					}
					m.TrustMembers(func() bool { return honest || m != heir })
				}
				for _, m := range c.members {
					if m != heir {
						m.Leave()
					}
				}
				if entries := heir.SaveRoll().Entries; len(entries) != int(oneIf(honest)) {
					c.Errorf("the member that stays has the roll %v", entries)
				}
			})
		})
	}
}

func TestAPageMissesNoGoodbyeWhenMostNodesLeaveAtOnce(t *testing.T) {
	inTown(t, 0, func(c *town) {
		nodes, kept := testsize.Pick(60, 800), testsize.Pick(2, 80)
		hosts := c.followers(nodes, testsize.Pick(time.Second, 10*time.Second))
		page := c.watcher()
		c.expect(page, Standings{Current: nodes})
		var leaving sync.WaitGroup
		for _, h := range hosts[:nodes-kept] {
			acquaint(h, nodes)
			leaving.Go(func() {
				h.Leave()
				h.Close()
			})
		}
		leaving.Wait()
		c.expect(page, Standings{Current: kept})
	})
}

// An earlier release introduces itself with only its address.
func TestANodeThatCannotSayGoodbyeCountsOnlyWhileItAnswers(t *testing.T) {
	inTown(t, 0, func(c *town) {
		c.followers(2, time.Second)
		id := must(c.access("old").Identity(c.roster, nil))
		old := c.host("old", id)
		old.Handle(mesh.StatusProtocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
			json.NewEncoder(conn).Encode(Report{Protocol: "mete/10"})
		})
		dialer := must(mesh.Network{Transport: c.net.Machine("old")}.Dialer())
		call := mesh.NewCall(id, mesh.At("f0:1"), "mete-introduce")
		must(0, call.Request(c.Context(), dialer, "", func(conn *tls.Conn) error {
			fmt.Fprintln(conn, ":1")
			_, err := io.ReadFull(conn, make([]byte, 1))
			return err
		}))
		page := c.watcher()
		c.expect(page, Standings{Current: 2, Behind: 1})
		old.Close()
		c.expect(page, Standings{Current: 2})
		c.expect(c.watcher(), Standings{Current: 2})
	})
}

func TestAReplacedRunStaysReplacedThoughAllItsSuccessorsHoldersMayLie(t *testing.T) {
	inTown(t, 12, func(c *town) {
		c.report.Job.MayLie = 4
		for i, crashed := range c.followers(16, time.Second) { // it shows for most of them
			crashed.Close()
			name := fmt.Sprint("f", i)
			next := c.host(name, must(c.access(name).Identity(c.roster, nil)))
			c.introduce(next)
			next.Leave()
			next.Close()
		}
		var broken error
		if c.watcher().Refresh(c.Context()).Nodes.Down > 0 {
			broken = errors.New("status counts runs that were replaced as down")
		}
		knownbug.Expect(c, "replaced-run-returns-as-ghost", broken)
	})
}
