package replica

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/state"
)

func TestAJobThatComesBackHasAllThatItPaidFor(t *testing.T) {
	t.Parallel()
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, nil)
	_, data := truth(j, 1)
	const begun, checked, forgotten = 10, 25, 35 // chunks, of pieces 1, 2 and 3
	work(t, out, j, func(d *depot.Depot) {
		write(t, d, j, 0, 1)
		d.Charge(14, 100)
		begin(d, 1, data[:20])
		d.KeepChunk(checked, data[:10])
		d.KeepChunk(forgotten, data[:10])
		d.Forget(3, 4)
	})
	other := newJob(t, moreLiars)
	inherit(t, out, other)
	work(t, out, other, func(d *depot.Depot) {
		if d.Chunk(begun) == nil || d.Chunk(checked) == nil || d.Chunk(forgotten) != nil {
			t.Error("another job lacks them, or has what was let go")
		}
	})
	inherit(t, out, j)
	work(t, out, j, func(d *depot.Depot) {
		if !bytes.Equal(d.Chunk(begun), data[:10]) || !bytes.Equal(d.Chunk(checked), data[:10]) || d.Chunk(forgotten) != nil {
			t.Errorf("it has %x of a piece that was begun, %x of a spot check, and %x of one that it let go", d.Chunk(begun), d.Chunk(checked), d.Chunk(forgotten))
		}
		d.Forget(1, 3)
	})
	inherit(t, out, j)
	work(t, out, j, func(d *depot.Depot) {
		if d.Chunk(begun) != nil || d.Chunk(checked) != nil {
			t.Error("a restart brought back what it had let go")
		}
	})
}

func TestAJobThatComesBackAfterAWrongHashHasItsSpotChecksAndItsCount(t *testing.T) {
	t.Parallel()
	kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
	j, wrong := newJob(t, kinds["quorum"]), newJob(t, kinds["checksum+stale"])
	work(t, out, j, func(d *depot.Depot) {
		d.Charge(14, 100)
		d.KeepChunk(25, make([]byte, 10))
	})
	inherit(t, out, wrong)
	stopped(t, out, wrong, 10, false, true)
	if _, err := takeUp(t.Context(), out, j, depot.Policy{}, nil); err == nil {
		t.Fatal("it does not ask whether the hash was wrong")
	}
	_, err := takeUp(t.Context(), out, j, depot.Policy{HashWasWrong: true}, nil)
	check(t, err)
	if reads := open(t, out).reads; reads != 14 {
		t.Errorf("it counts %d reads, not 14", reads)
	}
	work(t, out, j, func(d *depot.Depot) {
		if d.Chunk(25) == nil {
			t.Error("the spot check is gone")
		}
	})
}

func TestAJobThatLosesItsSumHasNoChunksOfAFileThatFailedIt(t *testing.T) {
	t.Parallel()
	for _, pieces := range []int{2, 10} {
		kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
		summed, j := newJob(t, kinds["quorum+weak"]), newJob(t, kinds["quorum"])
		stopped(t, out, summed, pieces, true, true)
		work(t, out, summed, func(d *depot.Depot) { d.KeepChunk(25, make([]byte, 10)) })
		inherit(t, out, j)
		work(t, out, j, func(d *depot.Depot) {
			if d.Chunk(25) != nil {
				t.Errorf("it has a chunk of a file that had %d pieces", pieces)
			}
		})
	}
}

// The job was killed in a slow sync, so its journal has none of this.
func TestAJobThatComesBackHasWhatItHadJotted(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"quorum", "seal"} {
		out, j := filepath.Join(t.TempDir(), "out"), newJob(t, jobKinds()[kind])
		const read, forgotten, unwritten, begun, checked = 1, 2, 3, 4, 5
		data := func(piece int) []byte {
			if j.Files.At(j.Layout.Piece(piece).File).Seal {
				return bytes.Repeat([]byte{7}, j.Layout.Piece(piece).Size)
			}
			_, data := truth(j, piece)
			return data
		}
		last := j.Layout.Pieces() - 1 // under a seal, a page of its table
		work(t, out, j, func(d *depot.Depot) {
			d.Charge(1, 0)
			for _, piece := range []int{read, forgotten, unwritten, last} {
				jot(t, d, j, piece, data(piece), piece != unwritten)
			}
			d.Retract(step.Retract{What: step.Misread, Piece: forgotten})
			d.Forget(forgotten, forgotten+1)
			r := d.Begin(begun)
			r.Arrived(copy(r.Data, data(begun)[:20]))
			d.LogPart(r)
			d.LogChunk(j.Layout.Piece(checked).FirstChunk, data(checked)[:10])
			d.KeepChunk(j.Layout.Piece(checked).FirstChunk, data(checked)[:10])
		})
		inherit(t, out, newJob(t, moreLiars))
		for range 2 { // and a restart
			inherit(t, out, j)
			work(t, out, j, func(d *depot.Depot) {
				sealed := kind == "seal" // which may hold any bytes until it has judged them, and refuses this page
				for piece, want := range map[int]bool{read: true, forgotten: sealed, unwritten: false, begun: true, checked: true, last: !sealed} {
					chunk := j.Layout.Piece(piece).FirstChunk
					if got := d.Chunk(chunk); has(d, j, chunk) != want || !bytes.HasPrefix(data(piece), got) {
						t.Errorf("under the %s rule it has %x of piece %d", kind, got, piece)
					}
				}
			})
		}
	}
}

func TestAJobThatComesBackKnowsWhatItHadReadAlike(t *testing.T) {
	t.Parallel()
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, nil)
	p, data := truth(j, 1)
	work(t, out, j, func(d *depot.Depot) {
		r := d.Begin(1)
		check(t, d.Prepare(r))
		r.Arrived(copy(r.Data, data[:30]))
		r.Alike(10)
		d.Abandon(r)
	})
	inherit(t, out, newJob(t, moreLiars))
	_, err := takeUp(t.Context(), out, j, depot.Policy{ReadTwice: true}, nil)
	check(t, err)
	work(t, out, j, func(d *depot.Depot) {
		for chunk, want := range map[int64]bool{10: false, 11: true} {
			if got, once := d.KeptChunk(chunk); got == nil || once != want {
				t.Errorf("chunk %d is %x, and is to be read again: %t", chunk, got, once)
			}
		}
		p.Settled = false
		check(t, d.WritePiece(p, data))
	})
}

func TestANewVersionHasWhatWasPaidForOfAnUnchangedFile(t *testing.T) {
	t.Parallel()
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, nil)
	_, data := truth(j, 1)
	const begun = 10 // a chunk of piece 1, in the first file
	work(t, out, j, func(d *depot.Depot) {
		write(t, d, j, 0, 1)
		d.Charge(12, 100)
		begin(d, 1, data[:20])
	})
	next := newJob(t, func(s *job.Spec) { s.Files.Slice()[1].Version = "2" })
	inherit(t, out, next)
	work(t, out, next, func(d *depot.Depot) {
		if d.Chunk(begun) == nil {
			t.Error("the beginning of a piece must be bought again")
		}
	})
}

// The publisher has kept the file's time and size, so only its new hash shows the change. A peer that took the old chunks for its own reads would sign them.
func TestAPartOfAReadGoesWithTheFinishedVersionThatItIsOf(t *testing.T) {
	t.Parallel()
	byTime := func(s *job.Spec) { s.Files.Slice()[0].Version = `"3b9aca00-3e8"` }
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, byTime)
	work(t, out, j, func(d *depot.Depot) {
		_, data := truth(j, 2)
		d.KeepChunk(20, data[:10])
		write(t, d, j, 0, j.Layout.Pieces())
		publish(t, d, j)
	})
	changed := newJob(t, all(byTime, jobKinds()["checksum+stale"]))
	inherit(t, out, changed)
	work(t, out, changed, func(d *depot.Depot) {
		if d.Chunk(20) != nil {
			t.Error("it has a chunk of the old version")
		}
	})
}

// The conversion of an earlier release's jobs writes all their facts at once, in any order. If an older version's bytes
// passed for the better guess, the seal would refuse the piece, and the newer chunks would be bought again.
func TestGuessesAreRankedByTheirAgeAndNotByTheirPlaceInTheLog(t *testing.T) {
	t.Parallel()
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, jobKinds()["seal"])
	work(t, out, j, func(*depot.Depot) {})
	log, err := facts.Open(state.At(disk.OS, out))
	check(t, err)
	defer log.Close()
	for n, version := range []string{"newer", "older"} {
		was := facts.Key(j.Files.At(0))
		was.Version = version
		check(t, log.Add(facts.Fact{File: was, Len: 10, Hasher: job.Hasher{Kind: job.BLAKE3}, Why: &facts.Evidence{Kind: facts.Read, At: int64(-1 - n)}}))
		check(t, log.Sync())
	}
	h := newImporter(j, depot.Policy{}, out, nil, false)
	defer h.close()
	check(t, h.learn())
	b, err := h.newFileImport(0)
	if check(t, err); !slices.Equal(b.versions, []string{"older", "newer"}) {
		t.Errorf("the versions are ranked %q", b.versions)
	}
}
