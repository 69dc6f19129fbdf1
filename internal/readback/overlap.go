package readback

import "context"

// Rot that comes after a piece has been read goes unseen. A pass that follows the download leaves a gap as long as
// itself, and one that overlaps the download must leave no longer a gap. So it never rests: when it has read all that is
// synced, it reads again the pieces that it checked longest ago. At its end, no check is older than one reading of
// each piece. If the download is too far from its end for that to pay, the pass stops and forgets all that it has checked.
//
// The pass is timed to end with the download. That takes no clock, only the ratio of bytes read to bytes that have come.

// overlapReaders keep a disk busy. More would only make each write of the download queue for longer.
const overlapReaders = 6

// maxRereads is how many copies' worth a pass reads again, while the download still gains, before it gives up.
const maxRereads = 3

// An Overlap decides when to begin a pass, and when to give it up. One goroutine uses it.
type Overlap struct {
	*Checker
	// Remaining returns the bytes that have yet to come before the copy can be complete.
	Remaining func() int64
	// Hurry asks for a sync soon. It does not wait.
	Hurry func()

	startAt int64 // the most that may remain when a pass begins
}

// NewOverlap returns an Overlap whose first guess is that the disk reads half as fast again as the data comes.
func (c *Checker) NewOverlap(remaining func() int64, hurry func()) *Overlap {
	return &Overlap{Checker: c, Remaining: remaining, Hurry: hurry, startAt: c.total * 2 / 3}
}

// Due reports whether a pass that began now would end with the download, or after it.
func (o *Overlap) Due() bool {
	remaining := o.Remaining()
	return 0 < remaining && remaining <= o.startAt
}

// An overlapping is a pass that runs beside the download.
type overlapping struct {
	*pass
	policy            *Overlap
	begun             int64   // what remained at its start
	reread            int64   // bytes
	least, rereadThen int64   // the least that has remained, and reread when that was first so
	oldest            []claim // the pieces in the order of their last reading; some entries are out of date
}

type claim struct {
	piece int32
	turn  uint32 // which the piece has if that reading passed it, and nothing has changed since
}

// Run makes a pass until finish is closed, and Finish must then follow at once. It takes over
// from a Recall that has just ended. If it returns any sooner, it has forgotten every check.
func (o *Overlap) Run(ctx context.Context, finish <-chan struct{}) {
	r := &overlapping{pass: o.newPass(ctx), policy: o, begun: o.Remaining()}
	r.width, r.least = overlapReaders, r.begun
	for _, index := range o.inState(checked) {
		r.oldest = append(r.oldest, claim{int32(index), o.piece(index).turn})
	}
	finished := false
	next := func(s span) bool {
		r.read(s)
		select {
		case <-finish:
			finished = true
		default:
		}
		return !finished && r.ctx.Err() == nil && r.pays()
	}
	for r.round(next) {
	}
	wrong, _ := r.end() // Finish will meet the same error
	if r.report(wrong); !finished {
		o.startAt = min(o.startAt, r.begun*7/8)
		o.Forget()
	}
}

// round gives next what has been synced since the last round, or else some of the oldest checks. It reports whether to go on.
func (r *overlapping) round(next func(span) bool) bool {
	r.policy.Hurry()
	spans := 0
	for s := range r.claimUnchecked(r.Disk.Synced(), false) {
		if spans++; !next(s) {
			return false
		}
	}
	// A round looks at every piece, so in a huge copy each must do enough to be worth that.
	for ; spans <= len(r.pieces)>>13; spans++ {
		s, ok := r.claimOldest()
		if !ok {
			return spans > 0 // the download is far behind
		} else if !next(s) {
			return false
		}
	}
	return r.ctx.Err() == nil
}

func (r *overlapping) read(s span) {
	for i, was := range s.was {
		r.oldest = append(r.oldest, claim{int32(s.first + i), was.turn + 1})
	}
	r.send(s)
	r.report(r.takeWrong())
}

func (r *overlapping) report(wrong []int) {
	if wrong != nil {
		r.Found(wrong)
	}
}

// claimOldest claims the span that was checked longest ago.
func (r *overlapping) claimOldest() (s span, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.oldest) > 0 && r.pieces[r.oldest[0].piece].turn > r.oldest[0].turn {
		r.oldest = r.oldest[1:]
	}
	for i, c := range r.oldest { // past any that are still being read
		if p := r.pieces[c.piece]; p.turn == c.turn && p.state == checked {
			s = span{unit: &r.units[p.unit], first: int(c.piece)}
			r.extend(&s, func(index int) bool {
				next := i + index - s.first
				return next < len(r.oldest) && r.oldest[next] == claim{int32(index), r.pieces[index].turn} && r.pieces[index].state == checked
			})
			r.reread += int64(len(s.was)) * r.size(s.first)
			return s, true
		}
	}
	return s, false
}

// pays reports whether going on is likely to cost fewer reads than starting again later. If not, it notes when to do that.
func (r *overlapping) pays() bool {
	r.mu.Lock()
	unchecked := r.unchecked
	r.mu.Unlock()
	read, checked, remaining := r.bytes.Load(), r.total-unchecked, r.policy.Remaining()
	if remaining < r.least {
		r.least, r.rereadThen = remaining, r.reread
	}
	if r.reread-r.rereadThen > r.total || r.reread > maxRereads*r.total { // the download stalls or trickles near its end, and may again
		r.policy.startAt = 0
		return false
	}
	if read < max(r.total/32, checked/4) {
		return true // too little is known, beside what would be lost
	}
	ratio := float64(read) / float64(max(r.begun-remaining, int64(r.Layout.PieceSize())))
	if waste := float64(remaining)*ratio - float64(unchecked); waste <= float64(checked+r.total/8) {
		return true
	}
	r.policy.startAt = int64(1.5 * float64(r.total) / ratio) // a short try overstates the ratio, and another costs less than a late start
	return false
}
