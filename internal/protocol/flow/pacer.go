package flow

import (
	"time"

	"mete/internal/protocol/step"
)

// A Pacer carries out a step.Pace, for whoever writes pieces to the network. The zero value holds nothing back.
//
// It keeps the uplink just under what it carries. Pieces then wait in this process, which can choose their order, and
// not in the network, where they would also delay the requests and acknowledgements on which the downlink depends.
type Pacer struct {
	step.Pace
	first, rest time.Duration // when the next bytes may go, of the pieces that do not yield and of those that do
}

const (
	sliceTime  = 4 * time.Millisecond
	leastSlice = 8 << 10
	// catchUp is the unused time that may be made up for. Timers and writers are late by about that much.
	catchUp = 3 * sliceTime
	// longestYield is how far other pieces can put off those that yield. So each link gets a few slices a second.
	longestYield = 300 * time.Millisecond
	// longestTurn bounds every wait. A turn that is booked stands, though the rate may have been far too low.
	longestTurn = 2 * time.Second
)

// Book returns how many of n bytes a link may send next, and after how long. It takes all of them if whole is set.
func (p *Pacer) Book(now time.Duration, n int, yields, whole bool) (int, time.Duration) {
	if p.Rate == 0 {
		return n, 0
	}
	if !whole && (yields || p.Strict) {
		n = min(n, max(int(p.Rate*sliceTime.Seconds()), leastSlice))
	}
	took := time.Duration(float64(n) / p.Rate * float64(time.Second))
	p.first, p.rest = min(max(p.first, now-catchUp), now+longestTurn), min(max(p.rest, now-catchUp), now+longestTurn)
	if at := p.rest; yields {
		p.rest += took
		return n, max(at-now, 0)
	}
	p.rest = max(p.rest, min(p.rest+took, now+longestYield))
	if at := p.first; p.Strict {
		p.first += took
		return n, max(at-now, 0)
	}
	return n, 0
}
