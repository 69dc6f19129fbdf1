package verify

import "mete/internal/job"

// A checksum's verdict stands only for the bytes that it judged. Where roots are cryptographic, they hold a repair to those same bytes.
// Under the crash rule other bytes can have the same root, so a file that has matched is hashed again after a repair.
// If it then fails, the pieces that did not come from the vault are to blame, and are read from there.

// rootsMatched reports whether the file's roots are those of bytes that have matched its checksum, if it has one.
func (f *file) rootsMatched() bool { return f.verdict == match || f.verdict == repaired }

// reopen takes back the match of a file whose bytes are about to change, unless its roots guard the repair.
func (s *State) reopen(f *file) {
	if f.verdict == match && s.Job.Rule == job.Crash && s.Job.Files.At(f.number).Checksum.Known() {
		f.verdict, s.complete = repaired, false
		s.unchecked++
		s.watch(f)
	}
}

// noteRepair follows the storing of a peer's bytes.
func (s *State) noteRepair(i int) {
	if s.fileOf(i).verdict == repaired && !s.Follows() {
		s.repairs.Add(i)
	}
}

// undoRepairs follows a mismatch. It has the file's repairs made again from the vault, and reports whether there were any.
func (s *State) undoRepairs(f *file) (some bool) {
	for i := f.first; i < f.end; i++ {
		if s.repairs.Has(i) {
			s.repairs.Remove(i)
			s.reread.Add(i)
			s.drop(i)
			some = true
		}
	}
	return some
}
