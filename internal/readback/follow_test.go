package readback

import (
	"slices"
	"sync"
	"testing"
	"time"

	"mete/internal/digest"
	"mete/internal/disk"
)

// wholePass is how long the disk of a download takes to read the copy, by the checker's clock.
const wholePass = 3 * LargeFile * time.Microsecond

// A download delivers pieces while the checker pauses, and moves the clock itself.
type download struct {
	*copying
	left []int
	// arrival returns when the piece comes that has so many before it.
	arrival func(before int) time.Duration
	// writing is how long each piece then holds the disk.
	writing  time.Duration
	rested   func() // if set, it is called whenever the checker rests
	caughtUp func() // if set, it is called whenever the checker has read all that is synced
}

func newDownload(t *testing.T) *download {
	d := &download{copying: newCopying(t, 50_000, true, 3*LargeFile)}
	d.left = slices.Sorted(slices.Values(d.everyPiece()))
	d.fill(d.left[:1])
	d.sync()
	if d.checkEarly(); d.units[0].guard != watched {
		t.Skip("the kernel cannot watch this disk, or has no watch to spare")
	}
	d.Forget()
	d.rest()
	d.finishing = sync.Once{}
	d.left, d.speed, d.cost = d.left[1:], speed{}, time.Microsecond
	d.read.Store(0)
	return d
}

func (d *download) Remaining() int64 { return d.Missing() }

func (d *download) Hurry() {
	if d.Pause(0); d.caughtUp != nil {
		d.caughtUp()
	}
}

func (d *download) Seen(int) {}

func (d *download) Pause(wait time.Duration) bool {
	for d.inState(reading) != nil {
		time.Sleep(100 * time.Microsecond)
	}
	if d.now.Add(int64(wait)); wait > 0 && d.rested != nil {
		d.rested()
	}
	// Where the disk is the limit, the writes take turns with the reads.
	for more := 3; more > 0 && len(d.left) > 0 && d.arrival(d.layout.Pieces()-len(d.left)) <= time.Duration(d.now.Load()); more-- {
		d.put(d.left[0], d.true(d.left[0]))
		d.now.Add(int64(d.writing))
		d.left = d.left[1:]
		d.sync()
	}
	return len(d.left) > 0
}

// evenly has the pieces come over so many passes.
func (d *download) evenly(passes float64) func(int) time.Duration {
	return func(before int) time.Duration {
		return time.Duration(passes * float64(wholePass) * float64(before) / float64(d.layout.Pieces()))
	}
}

func (d *download) copies() float64 { return float64(d.read.Load()) / float64(d.layout.Bytes()) }

func TestEachByteIsReadOnceWhateverTheLimit(t *testing.T) {
	for name, c := range map[string]struct {
		passes float64 // that the link takes
		disk   float64 // the passes for which the download holds the disk
		after  float64 // the most copies to read after the download
	}{
		"the disk":                          {0, 1, 1},
		"the disk, which is the source too": {0, 2, 1},
		"the disk, nearly":                  {1.3, 1, 1},
		"a fast link":                       {2, 0, 0.1},
		"a slow link":                       {20, 0, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t)
			d.arrival, d.writing = d.evenly(c.passes), d.evenly(c.disk)(1)
			d.Follow(t.Context(), d, true)
			early := d.copies()
			// A piece that is read by itself costs the rest of its first and last blocks too, which is a twelfth more here.
			if wrong := d.repair(); wrong != nil || d.copies() > 1.15 || d.copies()-early > c.after {
				t.Errorf("%.2f copies were read, %.2f of them during the download, and %v were found wrong", d.copies(), early, wrong)
			} else if pass := time.Duration((1.1 + c.disk) * float64(wholePass)); d.Oldest() > pass {
				t.Errorf("the oldest check is %v old, and a pass that shares the disk takes %v", d.Oldest(), pass)
			}
		})
	}
}

// A pass that followed the download would find this rot, so one that overlaps it must too.
func TestRotWhileTheDownloadStallsIsFound(t *testing.T) {
	for name, rounds := range map[string]int{"briefly": 3, "for long": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t)
			last := len(d.left) - 1
			d.fill(d.left[:last])
			d.sync()
			round, late := 0, []int{0}
			d.left, d.arrival = d.left[last:], func(int) time.Duration {
				if round > rounds {
					return 0
				}
				return 30 * wholePass
			}
			d.caughtUp = func() {
				if round++; round == 1 {
					d.rot(0, 1000)
				}
			}
			if rounds > 3 { // the pass gives up, and more rot comes while nothing is read
				d.rested, late = func() { d.rot(0, 70_000) }, []int{0, 1}
			}
			if d.Follow(t.Context(), d, true); d.copies() > 3 {
				t.Errorf("the stall cost %.2f copies of reads", d.copies())
			}
			if wrong := slices.Sorted(slices.Values(d.repair())); !slices.Equal(wrong, late) {
				t.Errorf("the pieces %v were found wrong, not %v", wrong, late)
			}
		})
	}
}

func TestAPassThatWouldEndLongBeforeTheDownloadStopsSoon(t *testing.T) {
	t.Parallel()
	d := newDownload(t)
	half := len(d.left)/2 + 1
	d.fill(d.left[:half])
	d.sync()
	d.left, d.arrival = d.left[half:], func(int) time.Duration { return 30 * wholePass }
	var early float64
	d.rested = func() {
		if early == 0 {
			early = d.copies()
			d.rot(0, 1000)
		}
	}
	if d.Follow(t.Context(), d, true); early == 0 || early > 0.75 {
		t.Errorf("it read %.2f copies before it stopped", early)
	} else if wrong := d.repair(); !slices.Equal(wrong, []int{0}) {
		t.Errorf("it kept its checks, since the pieces %v were found wrong", wrong)
	}
}

// On a later night most files are in place at once, and the rest waits until the seal's table has crossed the fleet.
func TestAPassGoesOnWhileTheFleetGathers(t *testing.T) {
	t.Parallel()
	d := newDownload(t)
	most := len(d.left) * 3 / 4
	d.fill(d.left[:most])
	d.sync()
	gathered := time.Duration(d.now.Load()) + longStall/2
	d.left, d.arrival = d.left[most:], func(int) time.Duration { return gathered }
	d.rested = func() { t.Error("the disk stood idle") }
	d.Follow(t.Context(), d, true)
	if wrong := d.repair(); wrong != nil || d.copies() > 1.15 {
		t.Errorf("%.2f copies were read, and %v were found wrong", d.copies(), wrong)
	}
}

// A short pass has read all that is in place long before the seal's table has crossed the fleet.
func TestAPassThatRunsOutWhileTheFleetGathersDoesNotGoInCircles(t *testing.T) {
	for name, c := range map[string]struct {
		wait   time.Duration // from when the pass has run out
		copies float64
		wrong  []int
	}{
		"a short wait": {longestRest / 2, 1, nil},
		"a long wait":  {2 * longestRest, 1.75, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t)
			most := len(d.left) * 3 / 4
			d.fill(d.left[:most])
			d.sync()
			gathered, evenly := time.Hour, d.evenly(0.001)
			d.left, d.cost = d.left[most:], d.cost/100
			d.arrival = func(before int) time.Duration { return gathered + evenly(before) }
			d.caughtUp = sync.OnceFunc(func() {
				gathered = time.Duration(d.now.Load()) + c.wait
				d.rot(0, 1000)
			})
			var wrong []int
			d.Found = func(found []int) { wrong = append(wrong, found...) }
			if d.Follow(t.Context(), d, true); d.Missing() > 0 {
				t.Fatal("the download has not ended")
			} else if wrong = append(wrong, d.finish(false)...); !slices.Equal(slices.Compact(wrong), c.wrong) || d.copies() > 1.15*c.copies {
				t.Errorf("%.2f copies were read, and %v were found wrong", d.copies(), wrong)
			}
		})
	}
}

func TestTheCheckAtTheStartOfARunOutlastsOnlyAShortRest(t *testing.T) {
	t.Parallel()
	for rest, want := range map[time.Duration][]int{longestRest - 1: nil, longestRest: {0}} {
		d := newDownload(t)
		d.fill(d.left)
		d.sync()
		d.Recall(t.Context(), d.Synced(), Past{Digest: func(int) (digest.Sum, bool) { return digest.Sum{}, false }})
		d.now.Add(int64(rest))
		if d.rot(0, 0); !slices.Equal(d.finish(false), want) {
			t.Errorf("after a rest of %v, the pass did not find just %v wrong", rest, want)
		}
	}
}

func TestAWriteThatDamagesTheEdgeOfACheckedNeighbourIsFound(t *testing.T) {
	t.Parallel()
	const late, size = 5, 150_000
	for victim, offset := range map[int]int64{late - 1: late*size - 1, late + 1: (late + 1) * size} {
		if offset%int64(disk.DirectBlock) == 0 {
			t.Fatal("the pieces share no block")
		}
		c := newCopying(t, size, true, LargeFile)
		c.fill(slices.DeleteFunc(c.everyPiece(), func(piece int) bool { return piece == late }))
		c.sync()
		c.checkEarly()
		c.fill([]int{late})
		c.rot(0, offset)
		if wrong := c.repair(); !slices.Equal(wrong, []int{victim}) {
			t.Errorf("the pieces %v were found wrong, not %d", wrong, victim)
		}
	}
}
