package readback

import (
	"slices"
	"testing"

	"mete/internal/disk"
)

// A download delivers pieces at the pace of a pass that overlaps it, and so needs no clock.
type download struct {
	*copying
	left    []int
	overlap *Overlap
	finish  chan struct{}
	// Before each round of the pass, pace says how many pieces have come and been synced.
	pace func() int
}

func newDownload(t *testing.T) *download {
	d := &download{copying: newCopying(t, 150_000, true, 3*LargeFile), finish: make(chan struct{})}
	d.left = d.everyPiece()
	d.overlap = d.NewOverlap(d.Missing, func() { d.deliver(d.pace()) })
	d.deliver(1)
	if d.checkEarly(); d.units[0].guard != watched {
		t.Skip("the kernel cannot watch this disk, or has no watch to spare")
	}
	d.Forget()
	d.read.Store(0)
	return d
}

func (d *download) deliver(pieces int) {
	if pieces = min(pieces, len(d.left)); pieces == 0 {
		return
	}
	d.fill(d.left[:pieces])
	d.sync()
	if d.left = d.left[pieces:]; len(d.left) == 0 {
		close(d.finish)
	}
}

func TestAnOverlappingPassLeavesLittleForTheEnd(t *testing.T) {
	t.Parallel()
	d := newDownload(t)
	for !d.overlap.Due() {
		d.deliver(5)
	}
	if due := d.layout.Pieces() * 2 / 3; len(d.left) > due+1 || len(d.left) < due-6 {
		t.Errorf("the first pass is due with %d of %d pieces to come", len(d.left), d.layout.Pieces())
	}
	d.deliver(len(d.left) - 4)
	d.pace = func() int { return 2 }
	d.overlap.Run(t.Context(), d.finish)
	early := d.read.Load()
	if wrong := d.repair(); wrong != nil || d.read.Load()-early > d.layout.Bytes()/8 {
		t.Errorf("%d of %d bytes were read after the download, and %v were found wrong", d.read.Load()-early, d.layout.Bytes(), wrong)
	}
}

// A pass that followed the download would find this rot, so one that overlaps it must too.
func TestRotWhileTheDownloadStallsIsFound(t *testing.T) {
	for name, rounds := range map[string]int{"briefly": 3, "for long": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t)
			slices.Sort(d.left)
			d.deliver(len(d.left) - 1)
			round := 0
			d.pace = func() int {
				if round++; round == 2 {
					for d.inState(reading) != nil {
						tick()
					}
					d.rot(0, 1000)
				}
				return max(round-rounds, 0)
			}
			d.overlap.Run(t.Context(), d.finish)
			if d.read.Load() > 3*d.layout.Bytes() || d.overlap.Due() {
				t.Errorf("a stall cost %d bytes of reads, and another pass is due: %t", d.read.Load(), d.overlap.Due())
			}
			want := []int{0}
			if len(d.left) > 0 { // the pass has given up, and more rot comes while nothing is read
				d.rot(0, 200_000)
				want = []int{0, 1}
			}
			d.deliver(1)
			if wrong := slices.Sorted(slices.Values(d.repair())); !slices.Equal(wrong, want) {
				t.Errorf("the pieces %v were found wrong, not %v", wrong, want)
			}
		})
	}
}

func TestAPassThatWouldEndLongBeforeTheDownloadStopsSoon(t *testing.T) {
	t.Parallel()
	d := newDownload(t)
	d.deliver(len(d.left)/2 + 1)
	d.pace = func() int { return 0 }
	d.overlap.Run(t.Context(), d.finish)
	if d.read.Load() > d.layout.Bytes()*3/4 || d.overlap.Due() || d.inState(checked) != nil {
		t.Errorf("it read %d bytes and kept the checks of %v, and is due again: %t", d.read.Load(), d.inState(checked), d.overlap.Due())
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
