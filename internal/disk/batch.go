package disk

import "slices"

// BatchFrom is the number of files in a job from which ReadBatch saves more time than it costs.
const BatchFrom = 2000

// A BatchRead asks for the start of a small file, as the disk itself has it.
type BatchRead struct {
	Name string // if empty, nothing is read
	Into []byte
	Done bool // Into has been filled
}

// ReadBatch does as many reads as it can together. The kernel then joins those of files that lie side by side,
// which takes a seventh of the disk's operations, and under half the processor time. It reports no
// error: the caller reads whatever is not Done with ReadStored. For some 50 ms afterwards the process cannot exit.
func ReadBatch(fsys FS, reads []BatchRead) {
	fsys, release := Keeping(fsys)
	defer release()
	first := slices.IndexFunc(reads, func(r BatchRead) bool { return r.Name != "" })
	if o, real := fsys.(osFS); real && first >= 0 {
		o.unguarded().readBatch(reads[first:])
	}
}
