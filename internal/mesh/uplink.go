package mesh

import (
	"sync"
	"time"

	"mete/internal/protocol/flow"
	"mete/internal/protocol/step"
)

// An uplink is the pacer that all of a Mesh's writers share.
type uplink struct {
	mu    sync.Mutex
	pacer flow.Pacer
	epoch time.Time
}

// SetPace limits the rate at which pieces leave.
func (m *Mesh) SetPace(pace step.Pace) {
	u := &m.uplink
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.pacer.Pace = pace; u.epoch.IsZero() {
		u.epoch = time.Now()
	}
}

func (u *uplink) book(n int, yields, whole bool) (int, time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.pacer.Rate == 0 {
		return n, 0
	}
	return u.pacer.Book(time.Since(u.epoch), n, yields, whole)
}

// paced returns how many of its piece's next n bytes a link may send now. If it may send none, its writer is woken when its turn comes.
// A piece that does not go in parts is booked whole, since no message can pass once it has begun.
func (w *writer) paced(n int) int {
	if w.link.Visit || !w.inParts() && w.offset > 0 {
		return n
	}
	if w.booked == 0 {
		want, wait := n, time.Duration(0)
		if !w.inParts() {
			want = w.piece.size
		}
		if w.booked, wait = w.link.mesh.uplink.book(want, w.piece.yields, !w.inParts()); wait > 0 {
			w.turn = time.Now().Add(wait)
			time.AfterFunc(wait, w.link.wakeWriter)
		}
	}
	if !w.turn.IsZero() && time.Now().Before(w.turn) {
		return 0
	}
	n = min(n, w.booked)
	w.booked, w.turn = 0, time.Time{}
	return n
}

// SetSpeeds keeps what one job has measured of this machine's links for the other jobs of the process.
func (m *Mesh) SetSpeeds(speeds step.Speeds) {
	if m.host != nil {
		m.host.speeds.Store(&speeds)
	}
}

// Speeds returns the last that were set, or zero.
func (m *Mesh) Speeds() (speeds step.Speeds) {
	if m.host != nil && m.host.speeds.Load() != nil {
		speeds = *m.host.speeds.Load()
	}
	return speeds
}
