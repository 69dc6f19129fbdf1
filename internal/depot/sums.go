package depot

import (
	"encoding/json"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/state"
)

var sumsNote = state.Bytes(state.PeerSums)

// HeardSums are the weak sums of a job, by file.
type HeardSums struct {
	Job  dataset.Hash
	Sums map[int]dataset.Checksum
}

// SharesSums reports whether one peer's read can settle a piece for another, with only a sum to check it.
func SharesSums(j *job.Job) bool { return j.Rule == job.Crash || j.Rule.Signed() && j.Liars == 0 }

// KeepsSums reports whether a saved piece may rest on one read and a weak sum. That sum must then outlast a restart, though the vault hides it.
func KeepsSums(j *job.Job) bool {
	return SharesSums(j) || j.Rule == job.Direct && len(j.SealPages) == 0
}

// WeakSums returns those that another peer may lack. A presumed one is in the listing, for all to see.
func WeakSums(j *job.Job) HeardSums {
	h := HeardSums{j.ID, map[int]dataset.Checksum{}}
	for n, f := range j.Files {
		if f.Size > 0 && f.Checksum.Known() && !f.Checksum.Trusted() && !f.Checksum.Presumed() {
			h.Sums[n] = f.Checksum
		}
	}
	return h
}

// NewTo returns those of the sums that a job lacks.
func (h HeardSums) NewTo(j *job.Job) map[int]dataset.Checksum {
	sums := maps.Clone(h.Sums)
	maps.DeleteFunc(sums, func(n int, sum dataset.Checksum) bool {
		return h.Job != j.ID || n < 0 || n >= len(j.Files) || j.Files[n].Checksum.Known() || !sum.Known() || sum.Trusted() || sum.Presumed()
	})
	return sums
}

// A NotedSum is one file's entry in the note of weak checksums. An entry with no checksum
// means that the file has failed one, which may itself have been wrong.
type NotedSum struct {
	dataset.File
	Raw     dataset.Raw `json:",omitzero"`  // only on the disk
	Dropped bool        `json:",omitempty"` // the pieces that failed are gone from the job's own store, but earlier jobs may have them
}

// FailedAs reports whether this version of f has failed a checksum, and has none now.
func (was NotedSum) FailedAs(f dataset.File) bool {
	return was.Same(f) && !was.Checksum.Known() && !f.Checksum.Known()
}

// ReadSums returns the files in the note, by name.
func ReadSums(home string) (noted map[string]NotedSum, err error) {
	body, err := sumsNote.ReadIfAny(home)
	if err != nil || json.Unmarshal(body, &noted) != nil {
		return nil, err
	}
	for name, f := range noted {
		f.Raw.Restore(&f.File)
		f.Raw = dataset.Raw{}
		noted[name] = f
	}
	return noted, nil
}

// EditSums writes the note if edit has changed it.
func EditSums(home string, edit func(noted map[string]NotedSum)) error {
	was, err := ReadSums(home)
	if err != nil {
		return err
	}
	noted := map[string]NotedSum{}
	maps.Copy(noted, was)
	if edit(noted); maps.Equal(noted, was) {
		return nil
	}
	for name, f := range noted {
		f.Raw = dataset.RawOf(f.File)
		noted[name] = f
	}
	body, _ := json.Marshal(noted)
	return sumsNote.Write(home, body)
}

// WithHeardSums returns a job with the sums that were learnt of its files. They are no part of its name.
// They outlast the job that heard them, as the pieces that rely on them do.
func WithHeardSums(j *job.Job, home string) (*job.Job, error) {
	noted, err := ReadSums(home)
	if len(noted) == 0 || len(j.SealPages) > 0 && !KeepsSums(j) {
		return j, err
	}
	spec, spoilt := j.Spec, map[int]bool{}
	var remembered []int
	spec.Files = slices.Clone(spec.Files)
	for n, f := range spec.Files {
		switch was, ok := noted[f.Name]; {
		case ok && was.FailedAs(f):
			spoilt[n] = true
		case ok && was.Same(f) && !f.Checksum.Known() && KeepsSums(j):
			spec.Files[n].Checksum = was.Checksum
			remembered = append(remembered, n)
		}
	}
	if j, err = job.New(spec); err == nil {
		j.Spoilt, j.Remembered = spoilt, remembered
	}
	return j, err
}

// NoteSums replaces the note with the job's weak checksums, the fresh ones, and an entry for each of its Spoilt files.
func NoteSums(j *job.Job, home string, fresh map[int]dataset.Checksum) error {
	sums := WeakSums(j).Sums
	maps.Copy(sums, fresh)
	return EditSums(home, func(noted map[string]NotedSum) {
		clear(noted)
		for n := range j.Spoilt {
			noted[j.Files[n].Name] = NotedSum{File: j.Files[n], Dropped: true}
		}
		for n, sum := range sums {
			f := j.Files[n]
			f.Checksum = sum
			noted[f.Name] = NotedSum{File: f}
		}
	})
}
