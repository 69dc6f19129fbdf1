package depot

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"iter"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/spool"
	"mete/internal/state"
)

// The note of weak checksums may have an entry for every file, so it is only ever handled as a stream.
// It is sumsMagic, and then a spool stream of NotedSums.

const sumsMagic = "mete sums 2\n"

var sumsNote = state.Bytes(state.PeerSums)

// A NotedSum is one file's entry in the note of weak checksums. An entry with no checksum
// means that the file has failed one, which may itself have been wrong.
type NotedSum struct {
	dataset.File
	Dropped bool // the pieces that failed are gone from the job's own store, but earlier jobs may have them
}

func (n *NotedSum) fields(c *spool.Coder) {
	n.File.Fields(c)
	c.Flags(&n.Dropped)
}

// FailedAs reports whether this version of f has failed a checksum, and has none now.
func (n NotedSum) FailedAs(f dataset.File) bool {
	return n.Same(f) && !n.Checksum.Known() && !f.Checksum.Known()
}

// notedSums yields the entries of a note. One that makes no sense counts as lost, and has no more.
func notedSums(note []byte) iter.Seq[NotedSum] {
	return func(yield func(NotedSum) bool) {
		if stream, current := bytes.CutPrefix(note, []byte(sumsMagic)); current {
			_ = spool.Read(bytes.NewReader(stream), (*NotedSum).fields, func(n NotedSum) error {
				if !yield(n) {
					return io.EOF
				}
				return nil
			})
			return
		}
		var old map[string]struct { // as earlier releases wrote it
			NotedSum
			Raw dataset.Raw
		}
		_ = json.Unmarshal(note, &old)
		for _, name := range slices.Sorted(maps.Keys(old)) {
			n := old[name]
			if n.Raw.Restore(&n.File); !yield(n.NotedSum) {
				return
			}
		}
	}
}

// ReadSums yields the note's entry for each of a job's files that has one, with the file's number.
func ReadSums(j *job.Job, home string) (iter.Seq2[int, NotedSum], error) {
	note, err := sumsNote.ReadIfAny(home)
	return func(yield func(int, NotedSum) bool) {
		index := dataset.NewIndex(j.Files)
		for was := range notedSums(note) {
			if n, ok := index.Find(was.Name); ok && !yield(n, was) {
				return
			}
		}
	}, err
}

// EditSums has edit change each entry of the note, and say whether to keep it.
func EditSums(home string, edit func(*NotedSum) (keep bool)) error {
	return replaceSums(home, func(note []byte, yield func(NotedSum) bool) {
		for n := range notedSums(note) {
			if edit(&n) && !yield(n) {
				return
			}
		}
	})
}

// replaceSums writes the entries that are made from the note, unless it has just those.
func replaceSums(home string, entries func(note []byte, yield func(NotedSum) bool)) error {
	was, err := sumsNote.ReadIfAny(home)
	if err != nil {
		return err
	}
	note, empty := bytes.NewBufferString(sumsMagic), true
	err = spool.Write(note, (*NotedSum).fields, func(yield func(NotedSum) bool) {
		entries(was, func(n NotedSum) bool { empty = false; return yield(n) })
	})
	if err != nil || empty && was == nil || bytes.Equal(note.Bytes(), was) {
		return err
	}
	return sumsNote.Write(home, note.Bytes())
}

// WithHeardSums returns a job with the sums that were learnt of its files. They are no part of its name.
// They outlast the job that heard them, as the pieces that rely on them do.
func WithHeardSums(j *job.Job, home string) (*job.Job, error) {
	noted, err := ReadSums(j, home)
	if err != nil || len(j.SealPages) > 0 && !KeepsSums(j) {
		return j, err
	}
	spec, spoilt, sums := j.Spec, map[int]bool{}, map[int]dataset.Checksum{}
	var remembered []int
	for n, was := range noted {
		switch f := j.Files.At(n); {
		case was.FailedAs(f):
			spoilt[n] = true
		case was.Same(f) && !f.Checksum.Known() && (KeepsSums(j) || was.Checksum.Algorithm() == dataset.VaultSHA256):
			remembered, sums[n] = append(remembered, n), was.Checksum
		}
	}
	if len(spoilt)+len(remembered) == 0 {
		return j, nil
	} else if len(sums) > 0 {
		spec.Files = spec.Files.Changed(func(n int, f *dataset.File) { f.Checksum = cmp.Or(sums[n], f.Checksum) })
	}
	if j, err = job.New(spec); err == nil {
		j.Spoilt, j.Remembered = spoilt, remembered
	}
	return j, err
}

// NoteSums replaces the note with the job's weak checksums, the fresh ones, and an entry for each of its Spoilt files.
func NoteSums(j *job.Job, home string, fresh map[int]dataset.Checksum) error {
	return replaceSums(home, func(_ []byte, yield func(NotedSum) bool) {
		for n, f := range j.Files.All() {
			sum, isFresh := fresh[n]
			if isFresh {
				f.Checksum = sum
			}
			if summed := isFresh || HasWeakSum(f); (summed || j.Spoilt[n]) && !yield(NotedSum{File: f, Dropped: !summed}) {
				return
			}
		}
	})
}
