package readback

import (
	"slices"
	"testing"
	"time"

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
	writing time.Duration
	paused  func() // if set, it is called while nothing is being read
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
	d.left, d.speed, d.cost = d.left[1:], speed{}, time.Microsecond
	d.read.Store(0)
	return d
}

func (d *download) Remaining() int64 { return d.Missing() }
func (d *download) Hurry()           {}

func (d *download) Seen(int) {}

func (d *download) Pause(wait time.Duration) bool {
	for d.inState(reading) != nil {
		time.Sleep(100 * time.Microsecond)
	}
	if d.now.Add(int64(wait)); d.paused != nil {
		d.paused()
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
			} else if d.Oldest() > agePasses*wholePass*11/10 {
				t.Errorf("the oldest check is %v old, and a pass takes %v", d.Oldest(), wholePass)
			}
		})
	}
}

// A pass that followed the download would find this rot, so one that overlaps it must too.
func TestRotWhileTheDownloadStallsIsFound(t *testing.T) {
	for name, stall := range map[string]time.Duration{"briefly": (agePasses * wholePass * 11 / 10), "for long": 30 * wholePass} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t)
			even, last := d.evenly(2), d.layout.Pieces()-1
			d.arrival = func(before int) time.Duration {
				if before == last {
					return even(before) + stall
				}
				return even(before)
			}
			d.paused = func() {
				if len(d.left) == 1 && d.piece(last-2).state == checked {
					d.rot(0, d.layout.Piece(last-2).Offset+10_000)
				}
			}
			d.Follow(t.Context(), d, true)
			if d.below.Load() == nil || d.copies() > 2.2 {
				t.Errorf("the stall cost %.2f copies of reads, and rot was planted: %t", d.copies(), d.below.Load() != nil)
			}
			if wrong := d.repair(); !slices.Equal(wrong, []int{last - 2}) {
				t.Errorf("the pieces %v were found wrong", wrong)
			}
		})
	}
}

func TestOnlyTheChecksThatHaveLapsedAreRepeated(t *testing.T) {
	t.Parallel()
	d := newDownload(t)
	half := len(d.left) / 2
	for _, some := range [][]int{d.left[:half], d.left[half:]} {
		d.now.Add(int64(wholePass * 3 / 2))
		d.fill(some)
		d.sync()
		d.checkEarly()
	}
	d.now.Add(int64(wholePass / 2))
	d.rot(0, 0)
	d.read.Store(0)
	if wrong := d.finish(false); !slices.Equal(wrong, []int{0}) || d.copies() > 0.6 {
		t.Errorf("%.2f copies were read again, and the pieces %v were found wrong", d.copies(), wrong)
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
