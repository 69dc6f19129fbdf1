package agent

import (
	"iter"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/readback"
	"mete/internal/store"
)

// readAhead begins the next job's last pass, with the files of the version in use that the job will have by hard links. Call the result once that job has ended.
func (a *agent) readAhead() (end func()) {
	v := a.versions.current()
	if a.Checks == nil || v == (version{}) || !a.mayLink(v, version{}) {
		return func() {}
	}
	root := a.versions.path(v)
	a.Checks.ReadAhead(disk.OS, root, func(largest int64) iter.Seq2[dataset.File, bool] {
		return store.SharedFiles(root, largest, readback.LeastAhead)
	})
	return a.Checks.EndAhead
}
