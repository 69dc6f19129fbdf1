package status

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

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
