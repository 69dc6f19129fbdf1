package readback

import (
	"context"
	"time"

	"mete/internal/bitset"
)

// While a download goes on, the checker reads a piece only if that check should still be good when the download ends.
// So it begins late on a slow link, rests in a stall, and reads nothing twice unless the end comes later than it seemed.

const (
	// followReaders keep a disk busy. More would only make each write of the download queue for longer.
	followReaders = 6
	// mostProbed bounds what is read only to learn the disk's speed.
	mostProbed = 64 << 20
	// leastPause is the shortest rest of a checker that has nothing to read, and longestPause the longest.
	leastPause, longestPause = 10 * time.Millisecond, 250 * time.Millisecond
	// longStall is how long a download may stand still before the pieces that are held unread are checked, so that they can be called saved.
	longStall = 5 * time.Second
)

// A Download is what Follow follows.
type Download interface {
	// Remaining returns the bytes that have yet to come before the copy can be complete.
	Remaining() int64
	// Hurry asks for a sync soon. It does not wait.
	Hurry()
	// Pause rests, and reports false if the download ends first. With no time to rest it only asks.
	Pause(time.Duration) bool
	// Seen is told of a piece that was held unread, and has now passed a check.
	Seen(piece int)
}

// Follow checks pieces as they are synced, until the download or ctx ends. Without overlap it reads only in a long stall.
func (c *Checker) Follow(ctx context.Context, d Download, overlap bool) {
	p := c.newPass(ctx)
	p.width = followReaders
	defer func() {
		wrong, _ := p.end() // Finish will meet the same error
		c.report(wrong)
	}()
	f := forecast{Checker: c, download: d}
	for pause := time.Duration(0); d.Pause(pause) && p.ctx.Err() == nil; {
		c.report(p.takeWrong())
		pause = longestPause
		var wanted bitset.Set
		switch left, life, due := f.due(); {
		case due && overlap:
			if left < time.Second { // further from the end, the usual syncs keep up
				d.Hurry()
			}
			c.mu.Lock()
			c.expire(c.History.clock.now() - life/8*7) // a little early, which leaves some time for Finish
			pause = min(max(c.speed.timeFor(c.total)/64, leastPause), longestPause)
			c.mu.Unlock()
			wanted = c.Disk.Synced()
		case f.stalled():
			if wanted = c.unseen(d); wanted == nil {
				continue
			}
		default:
			if overlap {
				pause /= 4
			}
			continue
		}
		for s := range p.claimUnchecked(wanted, false) {
			p.send(s)
			c.report(p.takeWrong())
			if _, _, due := f.due(); !(due && overlap || f.stalled()) || !d.Pause(0) {
				break
			}
		}
	}
}

// unseen returns the synced pieces that are held unread, or nil. It first tells the download of those that have passed since.
func (c *Checker) unseen(d Download) (pieces bitset.Set) {
	var seen, waiting []int
	c.mu.Lock()
	for index := 0; index < len(c.pieces) && c.anyUnseen; index++ {
		if p := &c.pieces[index]; p.unseen && p.state == checked {
			p.unseen, seen = false, append(seen, index)
		} else if p.unseen {
			waiting = append(waiting, index)
		}
	}
	c.anyUnseen = waiting != nil
	c.mu.Unlock()
	for _, index := range seen {
		d.Seen(index)
	}
	if waiting != nil {
		pieces = bitset.New(c.Layout.Pieces())
		synced := c.Disk.Synced()
		for _, index := range waiting {
			pieces.Put(index, synced.Has(index))
		}
	}
	return pieces
}

func (c *Checker) report(wrong []int) {
	if wrong != nil {
		c.Found(wrong)
	}
}

// A forecast tells when a download will end, by its progress in the last half of a check's life or more.
type forecast struct {
	*Checker
	download     Download
	older, newer mark
	moved        mark // when the remainder last changed
	reading      bool
	begun        bool
}

type mark struct {
	at        moment
	remaining int64
}

// stalled follows a call of due.
func (f *forecast) stalled() bool { return f.History.clock.now()-f.moved.at >= longStall }

// due reports whether a check that is made now is likely to last until the download ends, and how far off that is.
func (f *forecast) due() (left, life time.Duration, due bool) {
	now := mark{f.History.clock.now(), f.download.Remaining()}
	f.mu.Lock()
	life, probing := f.life(), f.speed.bytes < min(f.total/32, mostProbed)
	f.mu.Unlock()
	if !f.begun {
		f.older, f.newer, f.moved, f.begun = now, now, now, true
	} else if now.at-f.newer.at > life/2 {
		f.older, f.newer = f.newer, now
	}
	if now.remaining != f.moved.remaining {
		f.moved = now
	}
	arrived := f.older.remaining - now.remaining
	if arrived <= 0 || now.remaining > f.total/3*2 {
		f.reading = false
		return 0, life, false
	}
	// Where the disk is the limit, the download will end later by as long as the checks take. So they begin with half their life to spare.
	left = time.Duration(min(float64(now.at-f.older.at)*float64(now.remaining)/float64(arrived), float64(life)))
	f.reading = left <= life/2 || f.reading && left < life
	return left, life, f.reading || probing
}
