package flow

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
)

// A Pacer carries out a step.Pace, for whoever writes pieces to the network. The zero value holds nothing back.
//
// It keeps the uplink just under what it carries. Pieces then wait in this process, which can choose their order, and
// not in the network, where they would also delay the requests and acknowledgements on which the downlink depends.
type Pacer struct {
	step.Pace
	free    time.Duration // when the bytes that were let through will have left
	overdue time.Duration // from then, a link that yields is passed over no longer
	waiting []turn        // oldest first
}

// A Sender is one link that has bytes to send.
type Sender interface {
	// Yields reports whether all its pieces are to wait for those of other links. That may change while it waits.
	Yields() bool
	// Proceed tells it that its turn has come.
	Proceed()
}

type turn struct {
	Sender
	bytes int
}

const (
	sliceTime  = 4 * time.Millisecond
	leastSlice = 8 << 10
	// catchUp is the unused time that may be made up for. Timers and writers are late by about that much.
	catchUp = 3 * sliceTime
	// leastShare is the part of the rate that is kept for the links that yield, so that their requests are answered in the end.
	leastShare = 1.0 / 32
	// longestDebt is how far pieces that are not held to the rate can put off those that are.
	longestDebt = 100 * time.Millisecond
	// longestTurn bounds the time that one turn counts for, as the rate may be far too low.
	longestTurn = time.Second
)

// Slice is how many of n bytes to ask for at once.
func (p *Pacer) Slice(n int, s Sender) int {
	if !p.holds(s) {
		return n
	}
	return min(n, max(int(p.Rate*sliceTime.Seconds()), leastSlice))
}

func (p *Pacer) holds(s Sender) bool { return p.Rate > 0 && (p.Strict || s.Yields()) }

// Ask reports whether a link may send some bytes now. If not, a later call to Release lets it proceed.
func (p *Pacer) Ask(now time.Duration, bytes int, s Sender) bool {
	if p.holds(s) && (len(p.waiting) > 0 || p.free > now) {
		p.waiting = append(p.waiting, turn{s, bytes})
		return false
	}
	p.charge(now, turn{s, bytes})
	return true
}

func (p *Pacer) charge(now time.Duration, t turn) {
	if p.Rate == 0 {
		return
	}
	took := time.Duration(min(float64(t.bytes)/p.Rate, longestTurn.Seconds()) * float64(time.Second))
	if p.free = min(max(p.free, now-catchUp), now+longestDebt) + took; t.Yields() {
		p.overdue = now + min(time.Duration(float64(took)/leastShare), longestTurn)
	}
}

// Release lets the links proceed whose turns have come. If others still wait, it says after how long to call it again.
func (p *Pacer) Release(now time.Duration) (after time.Duration, again bool) {
	for len(p.waiting) > 0 {
		next := slices.IndexFunc(p.waiting, func(t turn) bool { return !t.Yields() })
		if oldest := slices.IndexFunc(p.waiting, turn.Yields); next < 0 || oldest >= 0 && now >= p.overdue {
			next = max(oldest, 0)
		}
		t, at := p.waiting[next], p.free
		if !p.Strict {
			at = min(at, p.overdue)
		}
		if at > now && p.holds(t) {
			return at - now, true
		}
		p.waiting = slices.Delete(p.waiting, next, next+1)
		p.charge(now, t)
		t.Proceed()
	}
	return 0, false
}
