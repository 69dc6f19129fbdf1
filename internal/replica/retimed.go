package replica

import (
	"cmp"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/state"
)

// NoteRetimed is for a job that has ended, in another place, with this published copy's digest. Its objects were written
// again with the same bytes, so the facts about this copy hold for those too. After an error the next run pays for them again.
func (r *Replica) NoteRetimed(j *job.Job) error {
	log, err := facts.Open(state.At(disk.OS, r.root))
	if err != nil {
		return err
	}
	defer log.Close()
	find, judge := dataset.NewIndex(j.Files).Finder(), facts.NewJudge(j, facts.Terms{}, log.Retractions())
	_, err = facts.Scan(log.Folder(), func(record []facts.Fact) {
		for _, f := range record {
			file, ok := find(f.File.Name)
			if !ok || !f.Why.Final || !j.Files.At(file).Timed || !f.File.SameByETag(j.Files.At(file)) || f.File.Same(j.Files.At(file)) || !judge.Unchallenged(f) {
				continue
			}
			retimed := *f.File
			retimed.Written = j.Files.At(file).Written
			f.File = &retimed
			_ = log.Add(f) // Sync tells
		}
	})
	return cmp.Or(err, log.Sync())
}
