package depot

import (
	"maps"

	"mete/internal/job"
	"mete/internal/store"
)

// A file that is left to its reader has none if it is saved already. If it was saved with no sum, its holder owes that check.

// GainsSum reports whether j leaves to its reader a file that an earlier job had with neither a sum nor a seal.
func GainsSum(j *job.Job, file int, was *job.Job, old int) bool {
	return j.LeftToReader(file) && !was.Files[old].Checksum.Known() && len(j.SealPages)+len(was.SealPages) == 0
}

// GainedSums returns those files, for two jobs that have the same list.
func GainedSums(j, was *job.Job) (files []int) {
	for file := range j.Files {
		if GainsSum(j, file, was, file) {
			files = append(files, file)
		}
	}
	return files
}

// NoteOwed records that such a file's check is owed. It is durable no later than any piece that follows.
func NoteOwed(s *store.Store, file int) { s.Append(numbered(owedRecord, file)) }

// Owed returns the files whose check has yet to be made.
func Owed(j *job.Job, records [][]byte) map[int]bool {
	owed, tried := numbers(owedRecord, records, len(j.Files)), numbers(triedRecord, records, len(j.Files))
	maps.DeleteFunc(owed, func(file int, _ bool) bool { return tried[file] })
	return owed
}

// Owes reports whether a file was among those when this run began.
func (d *Depot) Owes(file int) bool { return d.owed[file] }

// NoteTried records that it has passed.
func (d *Depot) NoteTried(file int) { d.Append(numbered(triedRecord, file)) }
