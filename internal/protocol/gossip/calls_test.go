package gossip_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/gossip"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

type roomyLinks struct{ idleLinks }

func (roomyLinks) Scaled(window, _ int) int               { return window }
func (roomyLinks) Allowing(d time.Duration) time.Duration { return d }
func (roomyLinks) Congested() bool                        { return false }
func (roomyLinks) Starving() (bool, time.Duration)        { return false, 0 }

// A stuckDisk never ends an Open.
type stuckDisk struct {
	gossip.Notary
	waiting []func(*wire.Opening)
}

func (d *stuckDisk) Open(_ int, then func(*wire.Opening)) { d.waiting = append(d.waiting, then) }

// callAgainAndAgain has member 1 make a few calls to a peer that holds a signed piece. Each sends one message, and hangs up.
func callAgainAndAgain(t *testing.T, message func(call int) wire.Message) (disk *stuckDisk, kept int) {
	p := coretest.NewStage(coretest.Config(job.Checksum, 8, 3, 8)).NewPeer(0).Start()
	p.Read(0)
	p.Do(func() { p.State.Sign([]int{0}) })
	disk = &stuckDisk{Notary: p.State}
	g := gossip.New(gossip.Config{View: &p.State.View, Notary: disk, Links: roomyLinks{}, Out: new(step.Out), Rand: rand.New(rand.NewPCG(1, 1))})
	var links []func() bool
	for call := range 6 {
		id := step.LinkID(call)
		g.Up(id, 1)
		if links = append(links, g.Watch(id)); !g.Receive(id, message(call)) {
			t.Fatal("the message is refused")
		}
		g.Down(id)
	}
	runtime.GC()
	for _, isKept := range links {
		if isKept() {
			kept++
		}
	}
	runtime.KeepAlive(g)
	return disk, kept
}

func TestALinkThatClosesWhileANoteIsAskedOfItIsFreed(t *testing.T) {
	_, kept := callAgainAndAgain(t, func(call int) wire.Message {
		return &wire.Offer{IDs: []wire.NoteID{{Kind: wire.ClaimsNote, Peer: 2 + call}}}
	})
	if kept > 0 {
		t.Errorf("%d closed links are still in memory", kept)
	}
}

func TestCallingAgainQueuesNoMoreOpeningsAndKeepsNoLink(t *testing.T) {
	disk, kept := callAgainAndAgain(t, func(int) wire.Message { return &wire.Compare{Versions: []wire.Version{{Piece: 0}}} })
	if len(disk.waiting) != 1 || kept > 0 {
		t.Errorf("%d reads wait for the disk, and %d closed links are still in memory", len(disk.waiting), kept)
	}
}
