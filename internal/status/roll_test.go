package status

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/mesh/memnet"
	"mete/internal/testsize"
)

// A town is a fleet of real Hosts, which introduce themselves and report that they are current agents.
type town struct {
	*testing.T
	dir     string
	net     *memnet.Net
	secret  *fleet.Secret
	roster  *fleet.Roster
	members []*mesh.Host
	report  Report
}

// inTown runs a test with so many members, named m0, m1 and so on, of which one may lie. With none, the fleet has no roster.
func inTown(t *testing.T, members int, test func(*town)) {
	t.Parallel()
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "secret"), []byte(fleet.NewSecret()), 0o600))
	faketime.Test(t, func(t *testing.T) {
		c := &town{T: t, dir: dir, net: memnet.New(), secret: must(fleet.LoadSecret(filepath.Join(dir, "secret"))), report: *newNight(1, min(members, 1)).reports[0]}
		if c.roster = c.secret.Roster(0); members > 0 {
			var hosts strings.Builder
			for i := range members {
				fmt.Fprintf(&hosts, "m%d m%[1]d:1 eu\n", i)
			}
			trust := c.roster.Trust
			c.roster = must(fleet.Init(strings.NewReader(hosts.String()), dir))
			c.roster.Trust = trust
		}
		c.report.Done, c.report.Agent, c.report.Job.Roster, c.report.Job.Byzantine = true, true, short(c.roster.ID()), members > 0
		for _, p := range c.roster.Peers {
			c.members = append(c.members, c.member(p.Name))
		}
		test(c)
	})
}

func (c *town) member(name string) *mesh.Host {
	return c.host(name, must(fleet.NewIdentity(c.roster, must(fleet.LoadKey(fleet.KeyPath(c.dir, name))))))
}

func (c *town) access(name string) *fleet.Access {
	credential := must(c.secret.Issue(name))
	return must(fleet.NewAccess(fleet.Files{Roster: func() (*fleet.Roster, error) { return c.roster, nil },
		Credential: func() (*fleet.Credential, error) { return credential, nil }}))
}

func (c *town) join() []string { return []string{"f0:1"}[:1-min(len(c.roster.Peers), 1)] }

func (c *town) host(name string, id *fleet.Identity) *mesh.Host {
	host := must(mesh.NewHost(mesh.Network{Listen: ":1", Transport: c.net.Machine(name), Join: c.join()}))
	c.Cleanup(host.Close)
	host.Handle(mesh.StatusProtocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
		r := c.report
		r.nameFollowers(host)
		json.NewEncoder(conn).Encode(r)
	})
	must(0, host.Stay(id))
	return host
}

// followers starts f0, f1 and so on, and lets them introduce themselves for a while.
func (c *town) followers(count int, while time.Duration) (hosts []*mesh.Host) {
	ctx, stop := context.WithTimeout(c.Context(), while)
	defer stop()
	for i := range count {
		name := fmt.Sprint("f", i)
		hosts = append(hosts, c.host(name, must(c.access(name).Identity(c.roster, nil))))
		go hosts[i].Introduce(ctx, "")
	}
	time.Sleep(while + time.Second)
	return hosts
}

func (c *town) watcher() *Watcher {
	w := must(NewWatcher(c.roster, nil, Options{Access: c.access("operator"), Join: c.join(), Transport: c.net.Machine("operator")}))
	c.Cleanup(w.Close)
	return w
}

func (c *town) expect(w *Watcher, want Standings) *View {
	c.Helper()
	time.Sleep(DefaultEvery)
	v := w.Refresh(c.Context())
	if v.Nodes != want {
		c.Errorf("status says %s, want %s", v.Nodes.text(), want.text())
	}
	return v
}

func TestANodeThatFallsSilentIsDownForADayAndOneThatSaysGoodbyeIsNot(t *testing.T) {
	for _, members := range []int{0, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			inTown(t, members, func(c *town) {
				nodes := testsize.Pick(50, 800)
				hosts, page := c.followers(nodes, testsize.Pick(time.Second, 10*time.Second)), c.watcher()
				c.expect(page, Standings{Current: members + nodes})
				for i, h := range hosts[10:30] {
					if i%4 > 0 {
						h.Leave()
					}
					h.Close()
				}
				for _, step := range []struct {
					after time.Duration
					down  int
				}{{0, 5}, {3 * time.Hour, 5}, {21 * time.Hour, 5}, {time.Hour, 0}} {
					time.Sleep(step.after)
					c.expect(page, Standings{Current: members + nodes - 20, Down: step.down})
					if v := c.watcher().Refresh(c.Context()); v.Nodes.Down != step.down {
						c.Errorf("a new command says %s, want %d down", v.Nodes.text(), step.down)
					}
				}
			})
		})
	}
}

func TestAnEarlierRunStaysReplacedWhenTheNodeOfJoinIsLost(t *testing.T) {
	inTown(t, 0, func(c *town) {
		hosts := c.followers(8, time.Second/4)
		last := hosts[7]
		for i := range 7 { // as links would
			last.Met(fmt.Sprintf("f%d:1", i), "")
		}
		ctx, stop := context.WithTimeout(c.Context(), time.Second/10) // which is too short for a roll to be handed on
		defer stop()
		last.Introduce(ctx, "")
		var holders []int
		for i := 1; i < 7; i++ {
			if holds(hosts[i], last.Token()) {
				holders = append(holders, i)
			}
		}
		if len(holders) == 0 {
			c.Fatal("only the node of --join has heard of it")
		}
		saved := last.SaveRoll()
		last.Close()
		next := c.host("moved", must(c.access("moved").Identity(c.roster, nil)))
		next.RestoreRoll(saved)
		c.introduce(next)
		hosts[0].Close()
		for _, i := range holders {
			if holds(hosts[i], last.Token()) {
				c.Errorf("f%d still expects the earlier run", i)
			}
		}
		w := must(NewWatcher(c.roster, nil, Options{Access: c.access("operator"), Join: []string{"f1:1"}, Transport: c.net.Machine("operator")}))
		defer w.Close()
		for _, p := range w.Refresh(c.Context()).Peers {
			if p.Address == "f7:1" {
				c.Errorf("status shows the earlier run as %s", p.State)
			}
		}
	})
}

func TestACopyOfAFolderReplacesOnlyARunThatHasEnded(t *testing.T) {
	for name, row := range map[string]struct {
		members      int
		moved, brief bool
		want         Standings
	}{
		"no roster":               {0, false, false, Standings{Current: 3, Down: 1}},
		"a roster":                {3, false, false, Standings{Current: 6, Down: 1}},
		"the copy leaves at once": {0, false, true, Standings{Current: 2, Down: 1}},
		"the folder has moved":    {3, true, false, Standings{Current: 6}},
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, row.members, func(c *town) {
				original := c.followers(3, time.Second)[2]
				saved := original.SaveRoll()
				saved.Entries = map[mesh.RollEntry]mesh.Meeting{{Secret: "other"}: {At: time.Now()}} // which the copy has to hand on
				if row.moved {
					original.Close()
				}
				copied := c.host("copy", must(c.access("copy").Identity(c.roster, nil)))
				if copied.RestoreRoll(saved); row.brief {
					copied.Leave()
					copied.Close()
				} else {
					c.introduce(copied)
				}
				original.Close()
				c.expect(c.watcher(), row.want)
			})
		})
	}
}

// introduce lets a Host make its first few rounds.
func (c *town) introduce(h *mesh.Host) {
	ctx, stop := context.WithTimeout(c.Context(), 5*time.Second)
	defer stop()
	h.Introduce(ctx, "")
}

func TestALiarsRollAffectsOnlyTheLiar(t *testing.T) {
	for name, c := range map[string]struct {
		lie  func(victim mesh.Run, say func(mesh.RollEntry))
		want Standings
	}{
		"it invents followers": {func(victim mesh.Run, say func(mesh.RollEntry)) {
			for i := range 100 {
				say(mesh.RollEntry{Run: mesh.Run{Name: fmt.Sprint("ghost#", i), Issuer: victim.Issuer, Address: fmt.Sprint("ghost:", 1+i)}})
			}
		}, Standings{Current: 2, Behind: 1, Down: 1}},
		"it forges a goodbye": {func(victim mesh.Run, say func(mesh.RollEntry)) {
			say(mesh.RollEntry{Secret: victim.Token})
			victim.Token = mesh.TokenOf("mine")
			say(mesh.RollEntry{Run: victim})
			say(mesh.RollEntry{Secret: "mine"})
		}, Standings{Current: 3, Down: 1}},
		"it invents a successor that has left": {func(victim mesh.Run, say func(mesh.RollEntry)) {
			victim.Name, victim.Token = "f0#later", mesh.TokenOf("mine")
			say(mesh.RollEntry{Run: victim})
			say(mesh.RollEntry{Secret: "mine"})
		}, Standings{Current: 3, Down: 1}},
		"it marks the node and a successor as left": {func(victim mesh.Run, say func(mesh.RollEntry)) {
			say(mesh.RollEntry{Run: victim, Left: true})
			for i := range 3 {
				victim.Name = fmt.Sprint("f0#later", i)
				say(mesh.RollEntry{Run: victim, Left: true})
			}
		}, Standings{Current: 3, Down: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, 3, func(town *town) {
				town.followers(1, time.Second)[0].Close()
				liar := town.members[0]
				liar.Handle(mesh.RollProtocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
					for victim := range liar.SaveRoll().Entries {
						c.lie(victim.Run, func(e mesh.RollEntry) { json.NewEncoder(conn).Encode(e) })
					}
					fmt.Fprintln(conn)
				})
				town.expect(town.watcher(), c.want)
			})
		})
	}
}

func TestAMemberThatWithholdsItsRollIsNotCurrent(t *testing.T) {
	inTown(t, 3, func(c *town) {
		c.followers(1, time.Second)
		c.members[0].Handle(mesh.RollProtocol, mesh.HangUp)
		if v := c.expect(c.watcher(), Standings{Current: 3, Behind: 1}); !strings.Contains(v.Unfinished("0"), "m0") || v.Unfinished("1") != "" {
			c.Errorf("with none tolerated: %q; with one: %q", v.Unfinished("0"), v.Unfinished("1"))
		}
	})
}

func TestAPageFollowsTheRoster(t *testing.T) {
	inTown(t, 3, func(c *town) {
		c.followers(1, time.Second)[0].Close()
		page, whole := c.watcher(), c.roster
		c.expect(page, Standings{Current: 3, Down: 1})

		c.roster = must(fleet.NewRoster(whole.Seed, whole.Peers[:2]))
		c.roster.Trust = whole.Trust
		page.options.Access.Refresh()
		c.expect(page, Standings{Current: 2, Down: 1})

		c.roster = whole
		page.options.Access.Refresh()
		c.expect(page, Standings{Current: 3, Down: 1})
	})
}
