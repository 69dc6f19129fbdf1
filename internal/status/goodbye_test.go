package status

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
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

// met is holds for a Host that the run has itself called.
func met(h *mesh.Host, token string) bool {
	for e := range h.SaveRoll().Entries {
		if e.Token == token && e.IsExpected() && !e.Hearsay {
			return true
		}
	}
	return false
}

// trust tells the members whether all of them are honest, as their agents would.
func (c *town) trust(honest bool) {
	for _, m := range c.members {
		m.TrustMembers(func() bool { return honest })
	}
}

// restart replaces a member with one that has an empty disk.
func (c *town) restart(member int, honest bool) *mesh.Host {
	c.members[member].Close()
	c.members[member] = c.member(c.roster.Peers[member].Name)
	c.members[member].TrustMembers(func() bool { return honest })
	return c.members[member]
}

func TestACrashedNodeStaysDownWhileAllThatKnewItCrashInTurn(t *testing.T) {
	for name, row := range map[string]struct {
		members int
		honest  bool
	}{"no roster": {0, true}, "honest members": {12, true}, "members that may lie": {12, false}} {
		t.Run(name, func(t *testing.T) {
			inTown(t, row.members, func(c *town) {
				const nodes = 12
				hosts, members := c.members, row.members
				c.trust(row.honest)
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
						c.restart(i, row.honest)
					}
				}
				c.expect(c.watcher(), Standings{Current: nodes, Down: 1})
			})
		})
	}
}

// Each node knows only the next, so no two agree on who the heirs are.
func TestAnInheritedEntryIsNotPassedOnAtOnce(t *testing.T) {
	inTown(t, 0, func(c *town) {
		var hosts []*mesh.Host
		for i := range 4 {
			name := fmt.Sprint("n", i)
			hosts = append(hosts, c.host(name, must(c.access(name).Identity(c.roster, nil))))
			hosts[i].Met(fmt.Sprintf("n%d:1", i+1), "")
		}
		entry := mesh.RollEntry{Run: mesh.Run{Name: "crashed#1", Address: "crashed:1", Token: "crashed"}}
		hosts[0].RestoreRoll(mesh.SavedRoll{Entries: map[mesh.RollEntry]mesh.Meeting{entry: {At: time.Now()}}})
		time.Sleep(5 * time.Minute)
		if !holds(hosts[1], "crashed") || holds(hosts[2], "crashed") {
			c.Errorf("the heir has it: %v; the heir's heir: %v", holds(hosts[1], "crashed"), holds(hosts[2], "crashed"))
		}
		if time.Sleep(30 * time.Minute); !holds(hosts[3], "crashed") {
			c.Error("it is never passed on")
		}
	})
}

func TestARunThatGaveUpItsPortReplacesNoLaterOneAsItLeaves(t *testing.T) {
	inTown(t, 12, func(c *town) {
		first := c.followers(1, time.Second)[0]
		must(0, first.Stay(nil))
		c.followers(1, time.Second)[0].Close()
		time.Sleep(time.Minute)
		first.Leave()
		c.expect(c.watcher(), Standings{Current: 12, Down: 1})
	})
}

func TestAReplacedRunStaysReplacedWhenItsSuccessorLeaves(t *testing.T) {
	for name, row := range map[string]struct {
		members int
		honest  bool
	}{"no roster": {0, true}, "honest members": {12, true}, "members that may lie": {12, false}} {
		t.Run(name, func(t *testing.T) {
			inTown(t, row.members, func(c *town) {
				c.report.Job.Byzantine = !row.honest
				c.trust(row.honest)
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

func TestAnHeirTakesOneMembersWordOnlyIfNoneMayLie(t *testing.T) {
	for _, row := range []struct {
		honest            bool
		offering, entries int
	}{{true, 4, 1}, {true, 1, 1}, {false, 1, 0}, {false, 2, 1}} {
		t.Run(fmt.Sprintf("%+v", row), func(t *testing.T) {
			inTown(t, 5, func(c *town) {
				c.followers(1, time.Second)[0].Close()
				var heir *mesh.Host
				for _, m := range c.members {
					if m.RollVersion() == "" {
						heir = m
					}
					m.TrustMembers(func() bool { return row.honest || m != heir })
				}
				holders := slices.DeleteFunc(slices.Clone(c.members), func(m *mesh.Host) bool { return m == heir })
				for _, m := range holders[row.offering:] {
					m.Close()
				}
				for _, m := range holders[:row.offering] {
					m.Leave()
				}
				entries := heir.SaveRoll().Entries
				for e := range entries {
					if e.Hearsay == row.honest {
						c.Errorf("the member that stays has the entry %+v", e)
					}
				}
				if len(entries) != row.entries {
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
	for name, row := range map[string]struct {
		members, liars int
		holdersAway    bool // for as long as the successor runs
		bug            string
	}{
		"four may lie":                             {12, 4, false, ""},
		"more may lie than hear of its exit":       {41, 20, false, ""},
		"four may lie, and the holders are away":   {12, 4, true, ""},
		"twenty may lie, and the holders are away": {41, 20, true, "replaced-run-returns-as-ghost"},
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, row.members, func(c *town) {
				c.report.Job.MayLie = row.liars
				c.trust(false)
				for i, crashed := range c.followers(16, time.Second) {
					crashed.Close()
					if i == 8 {
						time.Sleep(3 * time.Minute) // in which the heirs hear of the rest
					}
					away := map[int]mesh.SavedRoll{}
					for n, m := range c.members {
						if row.holdersAway && met(m, crashed.Token()) {
							away[n] = m.SaveRoll()
							m.Close()
						}
					}
					name := fmt.Sprint("f", i)
					next := c.host(name, must(c.access(name).Identity(c.roster, nil)))
					c.introduce(next)
					next.Leave()
					next.Close()
					for n, roll := range away {
						c.restart(n, false).RestoreRoll(roll)
					}
				}
				var broken error
				if v := c.watcher().Refresh(c.Context()); v.Nodes != (Standings{Current: row.members}) {
					broken = fmt.Errorf("status says %s", v.Nodes.text())
				}
				if row.bug != "" {
					knownbug.Expect(c, "replaced-run-returns-as-ghost", broken)
				} else if broken != nil {
					c.Error(broken)
				}
			})
		})
	}
}

// Each liar offers its roll to the honest members, and shows it to status.
func TestLiarsGainNothingByHandingOnTheirRolls(t *testing.T) {
	for name, row := range map[string]struct {
		liars int
		lie   func(victim mesh.Run) mesh.RollEntry
		want  Standings
	}{
		"one invents a node": {1, func(victim mesh.Run) mesh.RollEntry {
			return mesh.RollEntry{Run: mesh.Run{Name: "ghost#1", Issuer: victim.Issuer, Address: "ghost:1", Token: "ghost"}}
		}, Standings{Current: 8, Behind: 1, Down: 1}},
		"three invent a successor that has left": {3, func(victim mesh.Run) mesh.RollEntry {
			victim.Name, victim.Token = "f0#later", "later"
			return mesh.RollEntry{Run: victim, Left: true}
		}, Standings{Current: 9, Down: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, 9, func(c *town) {
				c.report.Job.MayLie = row.liars
				c.trust(false)
				crashed := c.followers(1, time.Second)[0]
				crashed.Close()
				var victim mesh.Run
				var liars []*mesh.Host
				for _, m := range c.members {
					if !met(m, crashed.Token()) {
						liars = append(liars, m)
					}
					for e := range m.SaveRoll().Entries {
						victim = e.Run
					}
				}
				for range 3 {
					time.Sleep(5 * time.Minute)
					for _, liar := range liars[:row.liars] {
						lie, now := row.lie(victim), mesh.Meeting{At: time.Now()}
						copied := lie
						copied.Hearsay = true
						liar.RestoreRoll(mesh.SavedRoll{Entries: map[mesh.RollEntry]mesh.Meeting{lie: now, copied: now}})
					}
				}
				c.expect(c.watcher(), row.want)
			})
		})
	}
}

// As in a get, Introduce begins before the port is open.
func TestAShortRunReplacesTheCrashedOneInItsSeat(t *testing.T) {
	for _, life := range []time.Duration{time.Second, 10 * time.Millisecond} {
		t.Run(life.String(), func(t *testing.T) {
			inTown(t, 5, func(c *town) {
				c.followers(1, time.Second)[0].Close()
				next := must(mesh.NewHost(mesh.Network{Listen: ":1", Transport: c.net.Machine("f0"), Join: c.join()}))
				ctx, stop := context.WithTimeout(c.Context(), life)
				defer stop()
				var introducing sync.WaitGroup
				introducing.Go(func() { next.Introduce(ctx, "") })
				time.Sleep(time.Millisecond)
				must(0, next.Stay(must(c.access("f0").Identity(c.roster, nil))))
				introducing.Wait()
				next.Leave()
				next.Close()
				if life == time.Second {
					c.expect(c.watcher(), Standings{Current: 5})
					return
				}
				var broken error
				if c.watcher().Refresh(c.Context()).Nodes.Down > 0 {
					broken = errors.New("status counts the crashed run as down")
				}
				knownbug.Expect(c, "short-get-leaves-ghost", broken)
			})
		})
	}
}
