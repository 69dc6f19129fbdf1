package readback

import (
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
)

// An earlyNight is a second night whose small files have been read ahead, from the first night's folder.
type earlyNight struct {
	twoNights
	disk.FS
	rotten, pinned atomic.Bool // that is so of the victim
	readAhead      atomic.Int64
}

const victim = 5

func (n *earlyNight) ReadStored(name string, buf []byte, offset int64) (int, error) {
	got, err := n.FS.ReadStored(name, buf, offset)
	if n.readAhead.Add(int64(got)); name == n.first.Path(victim) && n.rotten.Load() && !n.pinned.Load() { // or else the cache hides the rot
		buf[0] ^= 1
	}
	return got, err
}

func (n *earlyNight) Pinned(name string) bool { return name == n.first.Path(victim) && n.pinned.Load() }

// begin links the unchanged small files into the second night's folder, either before they are read ahead or after that.
func (n *earlyNight) begin(linked bool) {
	n.first.Close()
	n.second = slices.Clone(n.first.truth)
	n.second[changedFile] = make([]byte, smallSize)
	n.next = newVersion(n.t, n.history, n.t.TempDir(), n.second)
	n.t.Cleanup(n.next.Close)
	n.next.rot = func(file int, _ int64, data []byte) {
		if file == victim && n.rotten.Load() {
			data[0] ^= 1
		}
	}
	link := func() {
		for file, data := range n.second {
			if file == changedFile {
				must(n.t, os.WriteFile(n.next.Path(file), data, 0o644))
			} else {
				must(n.t, os.Link(n.first.Path(file), n.next.Path(file)))
			}
		}
	}
	if linked {
		link()
	} else {
		defer link()
	}
	tick()
	n.history.ReadAhead(n, n.first.folder, func(largest int64) iter.Seq2[dataset.File, bool] {
		return func(yield func(dataset.File, bool) bool) {
			for f := range n.first.layout.Files.Values() {
				if f.Size <= largest && !yield(f, linked) {
					return
				}
			}
		}
	})
	<-n.history.ahead.ended
}

// A stall is a download that gets under way at once, and ends when the checker has asked so often for more.
type stall struct {
	rounds int
	asked  bool
}

func (s *stall) Remaining() int64 {
	if !s.asked {
		s.asked = true
		return LargeFile
	}
	return 1
}

func (s *stall) Hurry()                   { s.rounds-- }
func (s *stall) Seen(int)                 {}
func (s *stall) Pause(time.Duration) bool { return s.rounds > 0 }

// lackingPack is a version whose pack has yet to come.
type lackingPack struct{ *version }

func (v lackingPack) Synced() bitset.Set {
	pieces := v.version.Synced()
	pieces.Remove(len(v.roots) - 1)
	return pieces
}

func TestAReadAheadStandsOnlyForAFileThatIsAsItWasRead(t *testing.T) {
	const pack, all = (LargeFile+12345)/versionPiece + 1, smallFiles * smallSize
	spoil := func(n *earlyNight) { n.spoil(n.first.folder, victim, 0) }
	rot := func(n *earlyNight) { n.rotten.Store(true) }
	restAndRot := func(n *earlyNight) { n.now.Add(int64(longestRest)); rot(n) }
	for name, c := range map[string]struct {
		before, read, begun, checked func(*earlyNight) // each is called at that point, if it is set
		again                        int64             // the bytes of small files that the job reads, or zero if it is to find the pack wrong
	}{
		"nothing happens":      {again: smallSize},
		"a short rest":         {again: smallSize, read: func(n *earlyNight) { n.now.Add(int64(longestRest - 1)) }},
		"a write before":       {before: spoil},
		"a write after":        {read: spoil},
		"a write in the job":   {begun: spoil},
		"a write at the end":   {checked: spoil},
		"a mapping that stays": {read: func(n *earlyNight) { n.spoilMapped(n.first.Path(victim)) }},
		"another file in its place": {read: func(n *earlyNight) {
			info, _ := os.Stat(n.next.Path(victim))
			must(n.t, os.Remove(n.next.Path(victim)))
			must(n.t, os.WriteFile(n.next.Path(victim), make([]byte, smallSize), 0o644))
			must(n.t, os.Chtimes(n.next.Path(victim), info.ModTime(), info.ModTime()))
		}},
		"a false alarm":                     {again: 2 * smallSize, read: func(n *earlyNight) { n.write(false, n.next.Path(victim), 0, n.second[victim][0]) }},
		"rot before":                        {before: rot},
		"rot that a mapped page hides":      {before: func(n *earlyNight) { n.pinned.Store(true); rot(n) }},
		"rot in a rest before the job":      {read: restAndRot},
		"rot in a rest before the download": {begun: restAndRot},
		"rot in a rest in the download": {begun: func(n *earlyNight) {
			n.next.Follow(n.t.Context(), &stall{}, true)
			restAndRot(n)
		}},
		"rot while the pass reads other pieces again": {begun: func(n *earlyNight) {
			n.next.Checker.Disk = lackingPack{n.next}
			n.now.Add(int64(longestRest / 2))
			n.next.Follow(n.t.Context(), &stall{rounds: 3}, true)
			n.next.Checker.Disk = n.next
			rot(n)
		}},
		"the job wants other bytes": {read: func(n *earlyNight) { n.next.roots[pack][0]++ }},
		"the job wants other bytes with the same root": {again: all + smallSize, begun: func(n *earlyNight) {
			other := n.next.layout.Gather(pack, n.second)
			other[0]++
			n.next.Stored(pack, other, nil)
			n.next.truth = slices.Clone(n.second)
			n.next.truth[1] = other[:smallSize]
		}},
		"the last job had other roots": {again: all + smallSize, before: func(n *earlyNight) {
			n.history.hashFile = func([]byte) (dataset.Hash, digest.Part) { return dataset.Hash{1}, nil }
		}},
	} {
		for kind, linked := range map[string]bool{"linked by the twin": true, "linked by the job": false} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				n := &earlyNight{twoNights: twoNights{t: t, history: new(History)}, FS: disk.OS}
				if disk.OS.HidesWrites(filepath.Dir(t.TempDir())) {
					t.Skip("a twin has no links on this disk")
				}
				at := func(point func(*earlyNight)) {
					if point != nil {
						point(n)
					}
				}
				n.history.SetClock(func() time.Time { return time.Unix(1, n.now.Load()) })
				n.publishFirst()
				at(c.before)
				n.begin(linked)
				at(c.read)
				n.next.Recall(t.Context(), bitset.New(len(n.next.roots)), Past{Checks: true})
				for piece := range pack {
					n.next.InPlace(piece)
				}
				at(c.begun)
				if c.checked != nil {
					n.next.finish()
					at(c.checked)
				}
				if wrong := n.next.finish(); (c.again == 0) != slices.Equal(wrong, []int{pack}) {
					t.Errorf("the pieces %v were found wrong", wrong)
				} else if again := n.next.read[1].Load(); c.again > 0 && (again != c.again || n.readAhead.Load() != all) {
					t.Errorf("%d bytes were read ahead, and %d by the job", n.readAhead.Load(), again)
				}
			})
		}
	}
}

func TestALaterCallTakesOverAReadAheadOnlyWhileThatReadsTheSameFolder(t *testing.T) {
	for name, c := range map[string]struct {
		elsewhere, ended, kept bool
		rest                   time.Duration
	}{
		"under way":       {kept: true},
		"ended":           {ended: true},
		"another folder":  {elsewhere: true},
		"after some rest": {rest: longestRest},
	} {
		t.Run(name, func(t *testing.T) {
			n := &twoNights{t: t, history: new(History)}
			n.history.SetClock(func() time.Time { return time.Unix(1, n.now.Load()) })
			n.publishFirst()
			begun, goOn := make(chan struct{}), make(chan struct{})
			endFirst := n.history.ReadAhead(disk.OS, "a", func(int64) iter.Seq2[dataset.File, bool] {
				return func(func(dataset.File, bool) bool) { close(begun); <-goOn }
			})
			first, folder := n.history.ahead, "a"
			first.stop = sync.OnceFunc(func() { close(goOn) })
			<-begun
			first.noteReader(1)
			first.noteReader(-1)
			if n.now.Add(int64(c.rest)); c.ended {
				first.halt()
			} else if c.elsewhere {
				folder = "b"
			}
			endSecond := n.history.ReadAhead(disk.OS, folder, func(int64) iter.Seq2[dataset.File, bool] { return func(func(dataset.File, bool) bool) {} })
			if endFirst(); n.history.ahead == nil || (n.history.ahead == first) != c.kept {
				t.Errorf("the read-ahead is %p, and was %p", n.history.ahead, first)
			}
			if endSecond(); n.history.ahead != nil {
				t.Error("the read-ahead has outlasted the last call's end")
			}
			<-first.ended
		})
	}
}

func TestAMixedOrderHasEachUnitOnce(t *testing.T) {
	if got := slices.Collect(mixed(2, 6)); !slices.Equal(got, []int{0, 2, 3, 1, 4, 5}) {
		t.Errorf("two among six give %v", got)
	}
	for n := range 20 {
		for few := range n + 1 {
			if got := slices.Sorted(mixed(few, n)); len(got) != n || len(slices.Compact(got)) != n || n > 0 && got[n-1] != n-1 {
				t.Errorf("%d among %d give %v", few, n, got)
			}
		}
	}
}

// The crash rule's roots give no part of the digest, so the read-ahead must compute one from the bytes that it read.
func TestAReadAheadKeepsThePartOfTheBytesThatItRead(t *testing.T) {
	a := &ahead{hash: func([]byte) (dataset.Hash, digest.Part) { return dataset.Hash{1}, nil }}
	data := []byte("a small file")
	want := digest.PartOf(int64(len(data)), 0, data)
	if part := a.appendEntry(nil, 0, data)[8:][:len(want)]; !slices.Equal(part, []byte(want)) {
		t.Errorf("it has the part of other bytes: %x", part)
	}
}
