package replica

import (
	"errors"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/sorted"
	"mete/internal/state"
	"mete/internal/store"
)

// Another program may write into the stage of an unfinished job, and follows that folder when the job is archived.
// So mete removes from a stage only the names that the job's record lists or, if that is lost, that some fact has.

// stagedNames returns a function that reports whether a name on the stage of the job at one output is mete's. The job lies in the state folder of another, or of the same.
func stagedNames(job, home string) (ours func(name string) bool, err error) {
	names := sorted.NewSet()
	ours = func(name string) bool {
		_, has := names.Get(name)
		return has
	}
	if outline, lost := depot.ReadOutline(job); lost == nil {
		if _, lost = outline.Names(func(f dataset.File) bool { names.Add(f.Name); return false }); lost == nil {
			return ours, nil
		}
	}
	for _, out := range []string{job, home} {
		folder, failure := state.FolderOf(nil, out)
		if failure == nil {
			_, failure = facts.Scan(folder, func(some []facts.Fact) {
				for _, f := range some {
					names.Add(f.File.Name)
				}
			})
		}
		err = errors.Join(err, failure)
	}
	return ours, err
}

// salvageStages sets aside what others have put into the stages of the earlier jobs, and with own into that of the job in place, before those are removed.
func salvageStages(out string, p store.Policy, own bool) error {
	jobs, err := store.Archived(out)
	if own {
		jobs = append(jobs, store.ArchivedJob{Out: out})
	}
	for i := 0; i < len(jobs) && err == nil; i++ {
		if exists(state.StagePath(jobs[i].Out)) {
			var ours func(string) bool
			if ours, err = stagedNames(jobs[i].Out, out); err == nil && jobs[i].Out == out {
				err = store.Salvage(nil, out, ours)
			} else if err == nil {
				err = store.SalvageArchived(out, jobs[i], p, ours)
			}
		}
	}
	return err
}

// dropUnrecorded removes mete's own files from an archived job whose record is lost, and reports whether there were any.
func dropUnrecorded(out string, earlier store.ArchivedJob) (dropped bool) {
	ours, err := stagedNames(earlier.Out, out)
	if err != nil {
		return false
	}
	fsys, stage := state.Fenced(out), state.StagePath(earlier.Out)
	_ = disk.Walk(fsys, stage, func(name string, info disk.Info) error {
		dropped = info.Type == 0 && (name == "" || ours(name)) && fsys.Remove(disk.Join(stage, name)) == nil || dropped
		return nil
	})
	return dropped
}
