package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// Every link's answers and pulses come late, as they do through a full downlink.
func TestAChokedPeerAsksForLittle(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	r.slowVault = true
	links := []LinkID{r.join(1), r.join(2), r.join(3)}
	for _, l := range links {
		r.offerAll(l)
	}
	r.run(4*time.Second, nil)
	for range 500 {
		for _, l := range r.mesh.links {
			r.say(l.id, &wire.Pulse{Clock: (r.now - 3*time.Second).Microseconds(), Ages: make([]byte, 16)})
			if requests := l.flow.requests; len(requests) > 0 {
				r.give(l.id, requests[0].piece, r.piece(requests[0].piece))
			}
		}
		r.run(TickEvery, nil)
	}
	for _, id := range links {
		if queued := len(r.mesh.byID[id].flow.requests); queued > maxRequests-500 {
			t.Errorf("a link that brings ten pieces a second has been asked for more, and now owes %d", queued)
		}
	}
}

// delayed runs the rig while each link's pulses take so long to come.
func (r *rig) delayed(d time.Duration, delays map[LinkID]time.Duration, each func()) {
	r.run(d, func() {
		for l, delay := range delays {
			r.say(l, &wire.Pulse{Clock: (r.now - delay).Microseconds(), Gap: 1000, LeastGap: 1000})
		}
		if each != nil {
			each()
		}
	})
}

// crowd joins some neighbours, and fills the way in from all of them.
func (r *rig) crowd(peers int) (links []LinkID, delays map[LinkID]time.Duration) {
	r.slowVault, delays = true, map[LinkID]time.Duration{}
	for peer := range peers {
		links = append(links, r.join(1+peer))
		delays[links[peer]] = 2 * longQueue
	}
	r.delayed(5*time.Second, delays, nil)
	if !r.downlink.crowded() {
		r.t.Fatal("a long queue on every link went unnoticed")
	}
	return links, delays
}

func TestAChokeEndsWithTheQueue(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	links, delays := r.crowd(3)
	for _, c := range []struct {
		queued time.Duration
		choked bool
	}{{time.Second, true}, {time.Second / 5, false}} {
		for _, l := range links {
			delays[l] = c.queued
		}
		if r.delayed(10*time.Second, delays, nil); r.downlink.crowded() != c.choked {
			t.Errorf("with %v of queue, choked is %t", c.queued, !c.choked)
		}
	}
}

// A burst from the vault can fill a fast downlink for a moment.
func TestAFastPeerSoonHasItsWholeWindowsBack(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	links, delays := r.crowd(3)
	for _, l := range links {
		delays[l] = 0
	}
	r.pulls.peak = 25e6
	if r.delayed(3*time.Second, delays, nil); r.bearable(1<<20) != 1<<20 {
		t.Errorf("three seconds after the queue, a window of 1 MiB is cut to %d bytes", r.bearable(1<<20))
	}
}

func TestLiarsCannotFeignAFullDownlink(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 8192, nil)
	delays := map[LinkID]time.Duration{}
	for peer := 1; peer <= 8; peer++ {
		if l := r.join(peer); peer <= 5 {
			delays[l] = time.Minute
		} else {
			delays[l] = 0
		}
	}
	if r.delayed(10*time.Second, delays, nil); r.downlink.scale < 1 || r.downlink.delay > 0 {
		t.Errorf("five late links of eight were taken for this peer's own queue: %+v", r.downlink)
	}
}

func TestABusyProcessorIsNotTakenForAQueue(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	r.slowVault = true
	delays := map[LinkID]time.Duration{r.join(1): 2 * longQueue, r.join(2): 2 * longQueue, r.join(3): 2 * longQueue}
	for range 20 {
		r.now += 4 * TickEvery
		r.delayed(TickEvery, delays, nil)
	}
	if r.downlink.scale < 1 {
		t.Errorf("a peer whose own ticks come late narrowed its windows to %.2f", r.downlink.scale)
	}
}

func TestSilenceIsNotTakenForAQueue(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	for peer := 1; peer <= 8; peer++ {
		r.join(peer)
	}
	if r.run(linkTimeout+time.Second, nil); len(r.open) > 0 {
		t.Errorf("a peer that is cut off still keeps %d links", len(r.open))
	}
}

func TestAChokedPeerBlamesNobodyForItsOwnQueue(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	links, delays := r.crowd(3)
	r.offerAll(links[0])
	r.delayed(stuckAfter+longQueue, delays, nil)
	if r.mesh.contacts[1].strikes > 0 {
		t.Error("it gave up on an answer that may be in its own queue")
	}
	if r.delayed(stuckAfter, delays, nil); r.mesh.contacts[1].strikes == 0 {
		t.Error("it never gave up")
	}
}

func TestAChokedPeerDropsThoseWhoOnlyOffer(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 1024, nil)
	links, delays := r.crowd(4)
	offer := &wire.Offer{}
	for i := range 4 * noteWindow {
		offer.IDs = append(offer.IDs, r.as(1+i%15).SignClaims([]wire.Claim{{Piece: i}}).ID)
	}
	r.say(links[0], offer)
	r.delayed(3*stuckAfter, delays, nil)
	if r.open[links[0]] || !r.open[links[1]] {
		t.Errorf("the links still open are %v, and only the first should be gone", r.open)
	}
}

func TestAChokedPeerKeepsFewCallers(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	if r.crowd(fewInbound + 4); len(r.open) != fewInbound {
		t.Errorf("it keeps %d callers", len(r.open))
	}
}

func TestAChokedPeerFetchesClaimsBeforePieces(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 1024, nil)
	links, delays := r.crowd(4)
	offer, batches := &wire.Offer{}, map[wire.NoteID]*wire.Claims{}
	for i := range 4 * noteWindow {
		if reader := r.readerOf(i, 0); reader != 0 {
			c := r.as(reader).SignClaims([]wire.Claim{{Piece: i, Root: r.job.Root(i, r.piece(i))}})
			offer.IDs, batches[c.ID] = append(offer.IDs, c.ID), c
		}
	}
	r.say(links[0], offer)
	r.offerAll(links[1])
	left, first := len(batches), 0
	r.delayed(30*time.Second, delays, func() {
		for _, m := range r.heard(links[0]) {
			if want, ok := m.(*wire.WantNotes); ok {
				for _, id := range want.IDs {
					r.say(links[0], batches[id])
					left--
				}
			}
		}
		if first == 0 && len(r.mesh.byID[links[1]].flow.requests) > 0 {
			first = len(batches) - left
		}
	})
	if first < len(batches)/2 {
		t.Errorf("it first asked for a piece after %d of %d batches of claims", first, len(batches))
	}
}

func TestAChokedPeerHasKnownRootsCutShort(t *testing.T) {
	r := newRig(t, job.Quorum, 64, 1024, nil)
	links, _ := r.crowd(4)
	claim := wire.Claim{Piece: 7, Root: r.job.Root(7, r.piece(7))}
	var brief []bool
	for signer := 1; signer < 24; signer++ {
		r.heard(links[0])
		r.relay(links[0], signer, claim)
		brief = append(brief, r.heard(links[0])[0].(*wire.WantNotes).Brief)
	}
	if brief[0] || !brief[len(brief)-1] {
		t.Errorf("it should ask for short roots once they have stopped being new, but asked %v", brief)
	}
	r.heard(links[1])
	r.say(links[1], &wire.WantNotes{Brief: true, IDs: r.notes.log[:1]})
	if c := r.heard(links[1])[0].(*wire.Claims); !c.Claims[0].Short {
		t.Error("it spelt out a root for a neighbour that asked it not to")
	}
}

func TestOnlyABusyProcessorPutsOffAStall(t *testing.T) {
	for _, busy := range []bool{false, true} {
		r := newRig(t, job.Quorum, 16, 64, nil)
		l, offer := r.join(1), &wire.Offer{}
		for i := range 8 * noteWindow {
			offer.IDs = append(offer.IDs, r.as(1+i%15).SignClaims([]wire.Claim{{Piece: i / 15}}).ID)
		}
		r.say(l, offer)
		wait := func(d time.Duration) {
			for end := r.now + d; r.now < end; {
				if busy {
					r.now += 4 * TickEvery
				}
				r.run(TickEvery, func() { r.allAlive(l) })
			}
		}
		if wait(4 * r.patience()); (r.hints.stall == 0) != busy {
			t.Errorf("at stall %d, with claims still to be fetched, and busy %t", r.hints.stall, busy)
		}
		if wait(8 * r.patience()); r.hints.stall == 0 {
			t.Error("offers that are never honoured put it off for good")
		}
	}
}
