package verify_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// aimedAt returns a peer of a fleet whose quorums are smaller than its liars, and the
// others in the order in which they read piece 0. The liars are the first of those.
func aimedAt(oldSeed bool) (p *coretest.Peer, liars, honest []int) {
	p, liars, honest = aimedIn(coretest.NewStage(coretest.Config(job.Quorum, 100, 37, 4)))
	p.Config.OldSeed = oldSeed
	return p, liars, honest
}

func aimedIn(stage *coretest.Stage) (p *coretest.Peer, liars, honest []int) {
	var readers []int
	for _, peer := range stage.NewPeer(0).Start().State.Order.Readers(0) {
		readers = append(readers, peer)
	}
	return stage.NewPeer(readers[len(readers)-1]), readers[:stage.Job.Liars], readers[stage.Job.Liars : len(readers)-1]
}

func TestUnderAnOldSeedAllTheLiarsTogetherSettleNothing(t *testing.T) {
	for way, forge := range map[string]func(p *coretest.Peer, liar int){
		"vouches": func(p *coretest.Peer, liar int) { p.Vouch(liar, 0, coretest.Forged) },
		"claims": func(p *coretest.Peer, liar int) {
			p.Note(liar, p.Notary(liar).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, coretest.Forged)}}))
		},
	} {
		for _, oldSeed := range []bool{false, true} {
			p, liars, honest := aimedAt(oldSeed)
			p.Slow = true // so no spot check is answered
			for _, run := range []string{"first", "second"} {
				p.Start()
				for _, liar := range liars {
					forge(p, liar)
				}
				p.Tick(time.Second)
				// Under a fresh seed no liar can have aimed. That they win there shows that this test would see it.
				if p.State.Sure(0) == oldSeed {
					t.Fatalf("old seed %t: in the %s run, the liars' %s made the piece sure: %t", oldSeed, run, way, oldSeed)
				}
			}
			if !oldSeed {
				continue
			}
			for _, peer := range honest[:len(liars)+1] {
				p.Vouch(peer, 0, coretest.True)
			}
			if p.Offer(0, coretest.Forged) || !p.Offer(0, coretest.True) {
				t.Errorf("after the liars' %s, more vouchers than liars did not settle the truth", way)
			}
		}
	}
}

// A peer that began under a fresh seed goes by the orders for as long as its night lasts, restarts included.
func TestLiarsWhoTakeTheirPlacesInMidNightSettleNothing(t *testing.T) {
	p, liars, _ := aimedAt(false)
	p.Slow = true
	p.Start().Tick(30 * 24 * time.Hour)
	for _, liar := range liars {
		p.Vouch(liar, 0, coretest.Forged)
	}
	var broken error
	if p.Offer(0, coretest.Forged) {
		broken = errors.New("the first readers of a piece, taken over while the peer was at work, settled a forgery")
	}
	knownbug.Expect(t, "liars-move-in-mid-night", broken)
}

// Such a job asks for no seed, so its orders may have been known for weeks.
func TestLiarsWhoChoseTheirPlacesCannotHaveAChecksumBlamed(t *testing.T) {
	stage := coretest.NewStage(coretest.Config(job.Checksum, 100, 37, 4))
	var err error
	if stage.Job, err = job.Guarded(stage.Job.Spec); err != nil {
		t.Fatal(err)
	}
	p, liars, _ := aimedIn(stage)
	p.Slow = true
	p.Start()
	for _, liar := range liars {
		p.Note(liar, p.Notary(liar).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, coretest.Forged)}}))
	}
	if p.Tick(time.Second); p.State.Sure(0) {
		t.Error("the liars alone settled a forgery")
	}
}

func TestUnderAnOldSeedAPeerReadsNoPieceAndSaysWhy(t *testing.T) {
	p, liars, honest := aimedAt(true)
	p.Watch = func(e step.Effect) {
		if read, ok := e.(step.Read); ok {
			t.Fatalf("the peer read piece %d", read.Piece)
		}
	}
	p.Start()
	hosts := make([]*coretest.Peer, p.Job.Peers)
	wait := func() {
		for range 30 {
			p.Tick(10 * time.Second)
			p.Visit(hosts)
		}
	}
	wait()
	for i := range p.Disk {
		p.Read(i) // as the fast path may advise
	}
	for _, words := range []string{"--seed-life", "mete fleet seed", "--overdraft", "--trust-orders", "mete seal"} {
		if said := p.Core.Status().Waiting; !strings.Contains(said, words) {
			t.Errorf("the reason for waiting lacks %q: %q", words, said)
		}
	}

	// It was reinstalled, and just enough of the others are done and alive.
	p.Watch = nil
	for _, peer := range honest[:len(liars)+1] {
		host := p.NewPeer(peer)
		host.Disk = slices.Repeat([]coretest.Slot{{Version: coretest.True, Saved: true}}, len(p.Disk))
		hosts[peer] = host.Start()
	}
	if wait(); !p.State.Complete() {
		t.Errorf("the peer did not finish: %s", p.Core.Status().Waiting)
	}
}
