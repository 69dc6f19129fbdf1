package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// What liars can do with a downlink that they make look full.

// dialled makes a link of this peer's own choosing.
func (r *rig) dialled(peer int) LinkID {
	r.lastLink++
	l := r.lastLink
	r.open[l] = true
	r.step(LinkUp{Link: l, Peer: peer, Dialed: true})
	r.say(l, &wire.Hello{Job: r.job.ID})
	r.allAlive(l)
	return l
}

func TestCallersAloneCannotFeignAFullDownlink(t *testing.T) {
	r := newRig(t, job.Checksum, 64, 256, nil)
	delays := map[LinkID]time.Duration{}
	for peer := 1; peer <= 24; peer++ {
		if peer <= 4 {
			delays[r.dialled(peer)], r.mesh.contacts[peer].leased = 0, time.Hour
		} else {
			delays[r.join(peer)] = time.Minute
		}
	}
	r.delayed(10*time.Second, delays, func() {
		if r.downlink.scale < 1 {
			t.Fatal("late callers outvoted the prompt links that this peer dialled")
		}
	})
}

// Done to every honest peer, this would leave none with an honest neighbour.
func TestAFeignedQueueDoesNotKeepCallersOutForGood(t *testing.T) {
	r := newRig(t, job.Checksum, 64, 256, nil)
	_, delays := r.crowd(fewInbound)
	if r.open[r.join(63)] {
		t.Fatal("a caller was let in while the downlink seemed full")
	}
	r.delayed(4*time.Minute, delays, nil)
	honest := r.join(63)
	if r.delayed(2*time.Second, delays, nil); !r.open[honest] {
		t.Error("eight liars still keep an honest caller out")
	}
}

func TestADripOfClaimsDoesNotHoldPiecesBackForGood(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 1024, nil)
	links, delays := r.crowd(4)
	offer, batches := &wire.Offer{}, map[wire.NoteID]*wire.Claims{}
	for i := range 400 {
		c := r.as(r.readerOf(i, 0)).SignClaims([]wire.Claim{{Piece: i, Root: r.job.Root(i, r.piece(i))}})
		if c.Signer != 0 {
			offer.IDs, batches[c.ID] = append(offer.IDs, c.ID), c
		}
	}
	r.say(links[0], offer)
	r.offerAll(links[1])
	for range 80 {
		if asked := r.mesh.byID[links[0]].notes.asked; len(asked) > 0 {
			r.say(links[0], batches[asked[0].id])
		}
		if r.delayed(3*time.Second, delays, nil); len(r.mesh.byID[links[1]].flow.requests) > 0 {
			return
		}
	}
	t.Error("a batch every three seconds kept it from asking for any piece for four minutes")
}

func TestAnEndlessHistoryDoesNotKeepALink(t *testing.T) {
	r := newRig(t, job.Checksum, 64, 256, nil)
	r.slowVault = true
	l := r.dialled(1)
	r.mesh.contacts[1].shunned = time.Hour
	junk := &wire.Offer{IDs: make([]wire.NoteID, wire.MaxIDs)}
	for n := range junk.IDs {
		junk.IDs[n] = ledger.NoteAbout(ledger.EvidenceNote, r.job.Peers)
	}
	for second := 0; r.open[l]; second++ {
		if second > 240 {
			t.Fatal("offers of nothing have kept an unwanted link for four minutes")
		}
		r.say(l, junk)
		if r.run(time.Second, nil); second < 10 && !r.open[l] {
			t.Fatal("a link was dropped while its history was coming")
		}
	}
}

// Evidence is fetched first, but must not cost a walk over all that waits.
func TestEvidenceOvertakesWithoutMovingTheBacklog(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 1024, nil)
	links, _ := r.crowd(4)
	offer, batches := &wire.Offer{}, map[wire.NoteID]*wire.Claims{}
	for i := range noteWindow {
		c := r.as(5).SignClaims([]wire.Claim{{Piece: i}})
		offer.IDs, batches[c.ID] = append(offer.IDs, c.ID), c
	}
	r.say(links[0], offer)
	f, evidence := &r.mesh.byID[links[0]].notes, ledger.NoteAbout(ledger.EvidenceNote, 6)
	next := f.backlog[1]
	if r.say(links[0], &wire.Offer{IDs: []wire.NoteID{evidence}}); f.backlog[1] != next {
		t.Error("one offer moved the whole backlog")
	}
	for range len(f.asked) {
		r.say(links[0], batches[f.asked[0].id])
	}
	if f.asked[0].id != evidence {
		t.Error("the evidence waits behind the claims")
	}
}
