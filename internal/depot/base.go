package depot

import (
	"slices"

	"mete/internal/job"
	"mete/internal/store"
)

// ShareableFiles returns the files of the finished copy at out that all members of job j may see, with their sizes by name.
// It is empty unless each of them was on the roster of a job that synced that copy.
func ShareableFiles(out string, j *job.Job) map[string]int64 {
	old := publishedJob(out)
	if old == nil || len(j.Keys) == 0 {
		return nil
	}
	entitled := entitledTo(out, old)
	for _, key := range j.Keys[:min(j.Peers, len(j.Keys))] { // authorities come after the members
		if !entitled[key] {
			return nil
		}
		delete(entitled, key) // the record has only the start of a key, so a second key that starts alike is a stranger's
	}
	sizes := map[string]int64{}
	for _, f := range old.Files {
		if !f.Seal && f.Size > 0 {
			sizes[f.Name] = f.Size
		}
	}
	return sizes
}

// Entitled returns the members and authorities, as in job.Spec.Keys, of the jobs that synced the finished copy at out.
func Entitled(out string) map[uint64]bool {
	if old := publishedJob(out); old != nil {
		return entitledTo(out, old)
	}
	return nil
}

func entitledTo(out string, old *job.Job) map[uint64]bool {
	entitled := map[uint64]bool{}
	for _, key := range slices.Concat(old.Keys, NightOf(out, old, true).Keys) {
		entitled[key] = true
	}
	return entitled
}

// publishedJob returns the job whose copy is at out, even if a later job has begun there. It is nil if no record says.
func publishedJob(out string) *job.Job {
	archived, _ := store.Archived(out)
	for _, earlier := range archived {
		if earlier.Stands {
			past, _ := ReadPast(earlier.Out)
			return past.Job
		}
	}
	if past, _ := ReadPast(out); past.Published {
		return past.Job
	}
	return nil
}
