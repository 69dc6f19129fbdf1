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
	timer *time.Timer // for the next turn
}

// SetPace limits the rate at which pieces leave.
func (m *Mesh) SetPace(pace step.Pace) {
	u := &m.uplink
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.pacer.Pace = pace; u.epoch.IsZero() {
		u.epoch = time.Now()
	}
	u.release()
}

// release wakes the writers whose turns have come, and sets the timer for the next. The lock is held.
func (u *uplink) release() {
	switch after, again := u.pacer.Release(time.Since(u.epoch)); {
	case again && u.timer != nil:
		u.timer.Reset(after)
	case again:
		u.timer = time.AfterFunc(after, func() {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.release()
		})
	}
}

// A turn is one writer's place at the pacer. The uplink's lock guards it.
type turn struct {
	link    *Link
	wake    chan<- struct{}
	yields  bool // the piece that the writer has begun does
	bytes   int  // that it has asked for and not sent
	waiting bool
}

func (t *turn) Yields() bool { return t.yields && t.link.pressing.Load() == 0 }

func (t *turn) Proceed() {
	t.waiting = false
	signal(t.wake)
}

// paced returns how many of its piece's next n bytes a link may send now. If it may send none, its writer is woken when its turn comes.
// A piece that does not go in parts is asked for whole, since no message can pass once it has begun.
func (w *writer) paced(n int) int {
	sliced := w.inParts() || w.onLane
	if w.link.Visit || !sliced && w.offset > 0 {
		return n
	}
	u, t := &w.link.mesh.uplink, &w.turn
	u.mu.Lock()
	defer u.mu.Unlock()
	if t.bytes == 0 && u.pacer.Rate == 0 {
		return n
	} else if t.bytes == 0 {
		if t.yields, t.bytes = w.piece.yields, w.piece.size; sliced {
			t.bytes = u.pacer.Slice(n, t)
		}
		if t.waiting = !u.pacer.Ask(time.Since(u.epoch), t.bytes, t); t.waiting {
			u.release()
		}
	}
	if t.waiting {
		return 0
	}
	n, t.bytes = min(n, t.bytes), 0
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
