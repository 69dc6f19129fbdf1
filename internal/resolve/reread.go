package resolve

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/state"
)

// A gateway may keep an object's ETag and sums when the file behind it is overwritten. That looks just like the same
// bytes uploaded again. So an object whose time of writing has moved is read again: each member reads its share, and
// compares that with its own copy. The job keeps its name, since mirrors differ in their times.
// See journal/bug-rewritten-object-keeps-old-bytes.md.

// A Share is one of so many equal parts. The zero value is a small sample, for a peer that has no place on a roster.
type Share struct{ Number, Of int }

const (
	stretches  = 32  // that a share is spread over, so that every peer sees a large change
	longestRun = 512 // chunks that are compared at once, if they are small
)

// runs yields the start and the end of each run of chunks in the share. The shares together cover them all.
func (s Share) runs(chunks int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for n := range int64(stretches) {
			start := chunks * n / stretches
			length := chunks*(n+1)/stretches - start
			if length == 0 {
				continue
			}
			number, of := int64(s.Number), int64(s.Of)
			if of == 0 {
				number, of = rand.Int64N(length), length
			}
			from := start + length*number/of
			if !yield(from, max(start+length*(number+1)/of, from+1)) {
				return
			}
		}
	}
}

// checkedTimes has the times of writing as of which this peer's bytes are good.
type checkedTimes struct {
	Address string   // of the vault; another has its own times
	Marks   []uint64 // a hash of each object's name, version and time, in order
}

var checkedTimesNote = state.Gob[checkedTimes](state.Reread)

func timeMark(f dataset.File, written int64) uint64 {
	return xxh3.Hash(fmt.Appendln(nil, f.Name, f.Version, written))
}

// ofUnlisted returns the marks that c has for an earlier job's objects which are not listed now. A later run may want them again.
func (c checkedTimes) ofUnlisted(earlier, listed []dataset.File) (marks []uint64) {
	for _, was := range earlier {
		if is, _ := dataset.Find(listed, was.Name); !is.Same(was) {
			mark := timeMark(was, was.ModTime/1e9)
			if _, checked := slices.BinarySearch(c.Marks, mark); checked {
				marks = append(marks, mark)
			}
		}
	}
	return marks
}

var errOtherBytes = errors.New("the vault serves other bytes")

// rereadRewritten refuses the release if an object has other bytes than were saved under its version.
func (l *Listing) rereadRewritten(ctx context.Context, src source.Source, t Terms, payer sealReader) error {
	out, times := payer.out, l.writeTimes
	if times == nil || l.rewritten != nil || l.Seal != nil && t.usesSeal() {
		return nil
	}
	last, lost := checkedTimesNote.Read(out)
	now := checkedTimes{Address: src.Traits().Address}
	var unchecked []int
	for i, f := range l.Files {
		if written := times.Of(f); written != 0 && !t.Checksums[f.Name].Trusted() {
			mark := timeMark(f, written)
			if _, checked := slices.BinarySearch(last.Marks, mark); !checked {
				unchecked = append(unchecked, i)
			}
			now.Marks = append(now.Marks, mark)
		}
	}
	if len(unchecked) == 0 {
		return nil
	}
	if t.Saved != nil && (lost != nil || last.Address == now.Address) {
		// With no note, as after an upgrade, the times in the job's record stand in for it.
		moved := func(was, is dataset.File) bool {
			return lost == nil || was.ModTime != 0 && was.ModTime/1e9 != is.ModTime/1e9
		}
		paid := payment{sealReader: payer, part: objectsPart, apart: payer.isDoneWith(l.Files)}
		for out, j := range t.earlierJobs(out) {
			now.Marks = append(now.Marks, last.ofUnlisted(j.Files, l.Files)...)
			var files []dataset.File
			unchecked = slices.DeleteFunc(unchecked, func(i int) bool {
				was, _ := dataset.Find(j.Files, l.Files[i].Name)
				if !was.Same(l.Files[i]) || !moved(was, l.Files[i]) {
					return false
				}
				files = append(files, l.Files[i])
				return t.Outs == nil // Saved covers all the jobs at one output
			})
			if name, err := compareShare(ctx, src, &paid, out, files); errors.Is(err, errOtherBytes) {
				l.rewritten = fmt.Errorf("%s has been written again with other bytes, but has its old size and ETag, as if behind a gateway's back; "+
					"upload it through the store, so that it gets a new ETag, or give --seal", cmp.Or(name, "the file"))
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	slices.Sort(now.Marks)
	now.Marks = slices.Compact(now.Marks)
	_ = checkedTimesNote.Write(out, now) // a full disk must not stop the sync that may make room
	return nil
}

// compareShare reads this peer's share of some files, where it has saved that. It names the file of any error.
func compareShare(ctx context.Context, src source.Source, paid *payment, out string, files []dataset.File) (name string, err error) {
	if len(files) == 0 {
		return "", nil
	}
	t, chunk := paid.terms, int64(paid.chunkSize)
	starts := make([]int64, len(files)+1) // in chunks
	for i, f := range files {
		starts[i+1] = starts[i] + (f.Size+chunk-1)/chunk
	}
	saved := t.Saved.At(out)
	reader := source.Reader{Source: src, ChunkSize: t.ChunkSize, OnRetry: source.OnRetry(ctx), Refund: paid.refund,
		Charge: func(_ context.Context, chunks int) error { return paid.charge(chunks) }}
	if t.Meter != nil {
		reader.Bytes = &t.Meter.Bytes
	}
	for from, end := range t.Share.runs(starts[len(files)]) {
		for from < end {
			next, _ := slices.BinarySearch(starts, from+1)
			f, off := files[next-1], (from-starts[next-1])*chunk
			to := min(end, starts[next], from+min(longestRun, max(1, dataset.MaxPieceSize/chunk/4)))
			had := make([]byte, min((to-from)*chunk, f.Size-off))
			if from = to; !saved(f, off, had) {
				continue
			} else if err := compareServed(ctx, &reader, f, off, had); err != nil {
				return f.Name, err
			}
		}
	}
	return "", nil
}

// compareServed reads a second time before it reports a difference, since a bit may have flipped on the way.
func compareServed(ctx context.Context, reader *source.Reader, f dataset.File, off int64, had []byte) error {
	served := make([]byte, len(had))
	for range 2 {
		if err := reader.Read(ctx, f, off, served, nil); err != nil || bytes.Equal(served, had) {
			return err
		}
	}
	return errOtherBytes
}
