package adversary

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/testport"
	"mete/internal/wire"
)

// doorman is a mesh.Handler that only counts.
type doorman struct {
	messages atomic.Int64
	up       chan int // each peer that got a link, or -1 for a failed dial
}

func (d *doorman) Up(l *mesh.Link)                  { d.up <- l.Peer }
func (d *doorman) Message(*mesh.Link, wire.Message) { d.messages.Add(1) }
func (d *doorman) DialFailed(int, bool, error)      { d.up <- -1 }
func (*doorman) Trickle(*mesh.Link, float64)        {}
func (*doorman) Down(*mesh.Link)                    {}
func (*doorman) ReadPiece(int, int, []byte) bool    { return false }

// besieged starts a victim, peer 0, and its friend, peer 1. The attacker is peer 2.
func besieged(t *testing.T) (attacker raider, victim *doorman, friend *mesh.Mesh) {
	roster, keys := &fleet.Roster{}, make([]ed25519.PrivateKey, 3)
	for i := range keys {
		public, key, _ := ed25519.GenerateKey(nil)
		keys[i], roster.Peers = key, append(roster.Peers, fleet.Peer{Name: fmt.Sprint("p", i), Addr: testport.Reserve(), Key: public})
	}
	start := func(i int) (*mesh.Mesh, *doorman) {
		identity, err := fleet.NewIdentity(roster, keys[i])
		if err != nil {
			t.Fatal(err)
		}
		d := &doorman{up: make(chan int, 100)}
		m, err := mesh.Listen(mesh.Config{Network: mesh.Network{Listen: roster.Peers[i].Addr}, Roster: roster, Identity: identity, PieceSize: 1000, Handler: d})
		if err != nil {
			t.Fatal(err)
		}
		m.Start()
		t.Cleanup(m.Close)
		return m, d
	}
	_, victim = start(0)
	friend, _ = start(1)
	return raider{roster: roster, key: keys[2]}, victim, friend
}

func TestBadFramesAndStrangersAreCutOff(t *testing.T) {
	for _, r := range raids[1:] {
		attacker, victim, _ := besieged(t)
		for range 20 {
			if err := attacker.raid(t.Context(), r, 0); err != nil {
				t.Fatalf("%s was not cut off: %v", r.name, err)
			}
		}
		if links := len(victim.up); victim.messages.Load() > 0 || (links > 0) != (r.name == "oversize") {
			t.Errorf("%s got %d links, and %d messages through", r.name, links, victim.messages.Load())
		}
	}
}

func TestAFriendGetsThroughAFloodOfSockets(t *testing.T) {
	attacker, victim, friend := besieged(t)
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	ended := make(chan error, 200)
	for range cap(ended) {
		flood.Go(func() { ended <- attacker.raid(t.Context(), raids[0], 0) })
	}
	for range 50 { // so the victim has as many as it will take
		if err := <-ended; err != nil {
			t.Fatalf("the victim put up with %d idle connections: %v", cap(ended), err)
		}
	}
	friend.Dial(0)
	if peer := <-victim.up; peer != 1 {
		t.Errorf("peer %d got a link", peer)
	}
}
