package readback

import (
	"context"
	"time"

	"mete/internal/bitset"
)

// A pass may overlap the download. It must then never rest (see age.go), so when it has read all that is synced, it reads the oldest checks again.
// That is waste, so the pass is timed to end with the download. That goes by the ratio of the bytes read to the bytes that come meanwhile.

const (
	// followReaders keep a fast disk busy, and reads that take mostQueued a slow one. More would only hold up the download.
	// With fewer than leastReaders, even a slow disk stands idle while a read waits behind the writes.
	followReaders, leastReaders, mostQueued = 6, 3, 10 * time.Millisecond
	// A pass that has read all that is synced repeats this part of the copy, before it looks for more.
	renewedParts = 256
	// mostRenewals is how many copies' worth a pass reads again, while the download still gains, before it gives up.
	mostRenewals = 3
	// A throttled disk that has been idle is much faster for about so long.
	longestBurst = 200 * time.Millisecond
	// shortPause is the rest of a checker that may soon have to read, and longPause that of any other.
	shortPause, longPause = 20 * time.Millisecond, 250 * time.Millisecond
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

// A follower is the state of Follow.
type follower struct {
	*pass
	download Download
	patience int64   // the waste that a pass may expect and still go on. It grows, since each false start is waste too
	pace     speed   // of the last pass, once its burst was over
	oldest   []int32 // the next pieces to renew
	startAt  int64   // the most that may remain when a pass begins

	// These are states of the download: the last that differed from the one before, two earlier ones that give its speed, and the first.
	latest, newer, older, first progress
}

type progress struct {
	at        moment
	remaining int64
}

// Follow checks pieces as they are synced, until the download or ctx ends. Without overlap it reads only in a long stall. Finish must follow at once.
func (c *Checker) Follow(ctx context.Context, d Download, overlap bool) {
	f := &follower{pass: c.newPass(ctx), download: d, patience: c.total / 16, latest: progress{c.History.clock.now(), d.Remaining()}}
	f.width, f.newer, f.older, f.first = followReaders, f.latest, f.latest, f.latest
	defer func() {
		wrong, _ := f.end() // Finish will meet the same error
		c.report(wrong)
	}()
	c.awaitAhead(d)
	c.endAhead()
	pause := longPause
	if overlap { // The first guess is that the disk reads a little faster than the data comes.
		f.startAt, pause = c.total/32*31, shortPause
	}
	for wait := time.Duration(0); f.goesOn(wait); wait = pause {
		f.overlookGathering()
		if remaining := f.ask(); 0 < remaining && remaining <= f.startAt && float64(remaining)*f.ratio() <= float64(f.total) && !f.overlap() {
			return
		} else if f.stalled() {
			f.readUnseen()
		}
	}
}

// goesOn waits for so long, and reports whether the download is still under way.
func (f *follower) goesOn(wait time.Duration) bool {
	f.report(f.takeWrong())
	return f.download.Pause(wait) && f.ctx.Err() == nil
}

// ask returns the bytes that have yet to come.
func (f *follower) ask() int64 {
	if remaining := f.download.Remaining(); remaining != f.latest.remaining {
		if f.latest = (progress{f.History.clock.now(), remaining}); f.newer.remaining-remaining > f.total/8 {
			f.older, f.newer = f.newer, f.latest
		}
	}
	return f.latest.remaining
}

func (f *follower) stalled() bool {
	f.ask()
	return f.History.clock.now()-f.latest.at >= longStall
}

// readUnseen checks the pieces that are held unread, for as long as a stall lasts. It is no part of the last pass.
func (f *follower) readUnseen() {
	if wanted := f.unseen(f.download); wanted != nil {
		for s := range f.claimUnchecked(wanted, false) {
			if f.send(s); !f.stalled() || !f.goesOn(0) {
				return
			}
		}
	}
}

// An attempt is one pass that overlaps the download. Its numbers count bytes.
type attempt struct {
	start, burst       speed // the checker's at its start, and when its burst ended
	begun              int64 // that remained at its start
	renewed            int64
	least, renewedThen int64 // the least that has remained, and renewed when that was first so
}

// overlap makes a pass. It reports true if that has ended, and false if the download has ended first, in which case Finish goes on with it.
func (f *follower) overlap() (ended bool) {
	a := attempt{begun: f.latest.remaining, least: f.latest.remaining}
	a.start, _ = f.counts()
	a.burst = a.start
	f.resume()
	for f.lapse(); ; {
		spans := 0
		for s := range f.claimUnchecked(f.Disk.Synced(), false) {
			if f.send(s); !f.giveWay() {
				return false
			} else if spans++; !f.pays(&a) {
				f.rest()
				return true
			}
		}
		if spans > 0 {
			continue
		}
		if f.download.Hurry(); f.gathers() && f.History.Fresh == 0 {
			f.awaitDownload()
			return true
		} else if f.mayRest() {
			f.rest()
			if f.unseen(f.download); !f.goesOn(shortPause) {
				return true
			}
			f.resume()
			continue
		}
		renewed, wait := f.renewOldest(), time.Duration(0)
		if a.renewed += renewed; renewed == 0 { // all that it has claimed is still being read
			wait = time.Millisecond
		}
		if !f.goesOn(wait) {
			return false
		}
	}
}

// giveWay is goesOn between two reads. It waits while the disk has enough of this pass's reading to do.
func (f *follower) giveWay() bool {
	for {
		f.mu.Lock()
		readers, queued := f.speed.readers, f.speed.timeFor(int64(f.speed.readers*f.length*f.Layout.PieceSize()))
		full := readers > 0 && (f.looking > 0 || f.speed.bytes == 0) || (readers >= leastReaders || readers > 0 && f.HasOlderCopy) && queued > mostQueued
		f.mu.Unlock()
		if !full {
			return f.goesOn(0)
		}
		<-f.readOne
	}
}

// mayRest reports whether no check would be the worse for a short rest of the follower's. A look keeps the pass going too.
func (c *Checker) mayRest() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.History.Fresh > 0 || c.looking > 0 || c.keptIn == c.passes && c.rested < longestRest/2 || c.unchecked == c.total && c.speed.readers == 0
}

// renewOldest takes back a few of the oldest checks, and returns their bytes. It takes only one if a look may soon need the disk.
func (f *follower) renewOldest() (bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.aheadIn = 0 // its checks are the oldest
	most := len(f.pieces)/renewedParts + 1
	if len(f.oldest) == 0 {
		for index := range f.pieces {
			if f.pieces[index].state == checked {
				f.oldest = append(f.oldest, int32(index))
			}
		}
		f.sortByAge(f.oldest)
		f.oldest = f.oldest[:min(most, len(f.oldest))]
	}
	if f.keptIn == f.passes {
		most = 1
	}
	for ; most > 0 && len(f.oldest) > 0; most, f.oldest = most-1, f.oldest[1:] {
		if index := int(f.oldest[0]); f.pieces[index].state == checked {
			f.set(index, unchecked)
			bytes += f.size(index)
		}
	}
	return bytes
}

// counts returns what the checker has read, and the bytes that have no check.
func (c *Checker) counts() (read speed, unchecked int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.speed, c.unchecked
}

// pays reports whether going on is likely to cost fewer reads than starting again later. If not, it notes when to do that.
func (f *follower) pays(a *attempt) bool {
	now, unchecked := f.counts()
	read, busy, checked, remaining := now.bytes-a.start.bytes, now.busy-a.start.busy, f.total-unchecked, f.ask()
	if f.pace = (speed{busy: busy, bytes: read}); busy < longestBurst {
		a.burst = now
	} else if busy >= 2*longestBurst {
		f.pace = speed{busy: now.busy - a.burst.busy, bytes: now.bytes - a.burst.bytes}
	}
	if a.renewed == 0 { // or else the pass has nothing new to read meanwhile
		f.overlookGathering()
	}
	if remaining < a.least {
		a.least, a.renewedThen = remaining, a.renewed
	}
	if a.renewed-a.renewedThen > f.total || a.renewed > mostRenewals*f.total { // the download stalls or trickles near its end, and may again
		f.startAt = 0
		return false
	} else if f.History.Fresh > 0 || read < max(f.total/32, checked/4) || busy < 3*longestBurst && read < f.total/8 { // nothing is wasted, or too little is known beside what would be lost
		return true
	}
	if waste := float64(remaining)*f.ratio() - float64(unchecked); waste <= float64(checked+f.patience) {
		return true
	}
	f.startAt, f.patience = a.begun*7/8, min(4*f.patience, f.total)
	return false
}

// overlookGathering leaves the time before the download gets under way out of its speed. A fleet takes seconds to link up and to
// spread the seal's table, which says nothing of the speed to come, and the disk has nothing else to do meanwhile.
func (f *follower) overlookGathering() {
	if f.gathers() {
		now := f.History.clock.now()
		f.older.at, f.newer.at = now, now
	}
}

// gathers reports whether the download has yet to get under way, and may soon.
func (f *follower) gathers() bool {
	return f.ask() > f.underWay() && f.History.clock.now()-f.first.at < longStall
}

// underWay is the most that remains of a download that has got under way.
func (f *follower) underWay() int64 {
	return f.first.remaining - min(f.total/256, f.first.remaining/2+1)
}

// awaitDownload is for a pass that has read all the bytes that the run keeps, before any others have come. Nothing says when they will, so it
// rests until then, and reads nothing again. If that is longer than such a pass may rest, its checks lapse, and the next pass repeats them once.
func (f *follower) awaitDownload() {
	for read, _ := f.counts(); read.readers > 0; read, _ = f.counts() {
		<-f.readOne
	}
	f.mu.Lock()
	f.keptIn = f.passes
	f.mu.Unlock()
	f.rest()
	f.unseen(f.download)
	f.startAt, f.pace = f.underWay(), speed{}
}

// ratio returns how many bytes a pass reads for each that comes, by the recent speed of the download. It is zero before the first pass.
func (f *follower) ratio() float64 {
	if f.pace.bytes == 0 {
		return 0
	}
	arrived := max(f.older.remaining-f.latest.remaining, 0) + int64(f.Layout.PieceSize()) // the next piece may be about to come
	return float64(f.History.clock.now()-f.older.at+1) / float64(f.pace.timeFor(arrived)+1)
}

// unseen returns the synced pieces that are held unread, or nil. It first tells the download of those that have passed since.
func (c *Checker) unseen(d Download) (pieces bitset.Set) {
	var seen, waiting []int
	c.mu.Lock()
	for index := 0; index < len(c.pieces) && c.anyUnseen; index++ {
		if p := &c.pieces[index]; p.unseen && p.passed {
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
