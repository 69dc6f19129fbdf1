package fleettest

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/event"
)

// Each half of the fleet is told of one node in its own half. Only a0's own --join names the other, which starts later.
func TestGroupsWithDifferentJoinAddressesBecomeOneFleet(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		const seats = 4
		f.Vault.Put("a", Chunks(120, "a"))
		resume, secret := f.Vault.HoldAfter(0), f.NewSecret("secret")
		var nodes Peers
		for _, half := range []string{"a", "b"} {
			for i := range 16 {
				join := half + "0:7946"
				if i == 0 {
					join = "b0:7946"
				}
				p := f.Follower(fmt.Sprint(half, i), secret...)
				p.Get("--members", fmt.Sprint(seats), "--join", join)
				nodes = append(nodes, p)
			}
			time.Sleep(3 * time.Second)
		}
		var members []string
		for _, p := range nodes {
			if roles := p.Events(event.Job); roles[len(roles)-1].Role == event.Member {
				members = append(members, p.Name)
			}
		}
		if len(members) != seats {
			f.Errorf("%v hold the %d seats", members, seats)
		}
		resume()
		nodes.AwaitDone()
	})
}

func TestANodeStopsSayingThatItWaitsOncePiecesCome(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(400, "a"))
		nodes, flags := f.Joiners(4), []string{"--members", "4", "--download-limit", "100kB"}
		nodes[0].Get(flags...).Await(`"waiting"`)
		nodes[1:].Get(flags...)
		nodes.AwaitDone()
		if n := nodes[0].Count(`"waiting".*can reach only`); n != 1 {
			f.Errorf("it said so %d times", n)
		}
	})
}
