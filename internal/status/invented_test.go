package status

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/knownbug"
	"mete/internal/mesh"
)

// countsAnyDown returns what a new command says, if that has a node down.
func (c *town) countsAnyDown() error {
	if v := c.watcher().Refresh(c.Context()); v.Nodes.Down > 0 {
		return fmt.Errorf("status says %s", v.Nodes.text())
	}
	return nil
}

func TestTwoLyingMembersInventNoNode(t *testing.T) {
	inTown(t, 5, func(c *town) {
		c.report.Job.MayLie = 2
		c.trust(false)
		c.followers(1, time.Second)
		ghost := mesh.RollEntry{Run: mesh.Run{Name: "ghost#1", Address: "ghost:1", Token: "ghost"}}
		for _, m := range c.members {
			for e := range m.SaveRoll().Entries {
				ghost.Issuer = e.Issuer
			}
		}
		lie := func(liar *mesh.Host) {
			liar.RestoreRoll(mesh.SavedRoll{Entries: map[mesh.RollEntry]mesh.Meeting{ghost: {At: time.Now()}}})
		}
		lie(c.members[0])
		c.expect(c.watcher(), Standings{Current: 5, Behind: 1})
		lie(c.members[1])
		knownbug.Expect(c, "two-liars-invent-a-node", c.countsAnyDown())
	})
}

// The liar goes on answering as f0.
func TestALyingFollowerInventsNoNode(t *testing.T) {
	inTown(t, 5, func(c *town) {
		c.trust(false)
		c.followers(1, time.Second)
		c.expect(c.watcher(), Standings{Current: 6})
		alias := must(mesh.NewHost(mesh.Network{Listen: ":2", Transport: c.net.Machine("f0")}))
		must(0, alias.Stay(must(c.access("ghost").Identity(c.roster, nil))))
		c.introduce(alias)
		alias.Close()
		knownbug.Expect(c, "follower-invents-a-node", c.countsAnyDown())
	})
}
