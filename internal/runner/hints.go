package runner

import (
	"context"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/runs"
	"mete/internal/runs/draft"
	"mete/internal/state"
)

// takeHints returns what the job's seal says that may spare reads. It gives the import the table, if that can be made of the last copy's.
func (t *try) takeHints(ctx context.Context) (h draft.Hints) {
	peer := &t.peer
	if h.Zeros = peer.Zeros(); !peer.HasHistory() || peer.Base == "" {
		return h
	}
	last := depot.LastCopy(peer.Base)
	top, err := state.Locate(peer.Base)
	if last == nil || err != nil || slices.Equal(last.SealPages, peer.Job.SealPages) {
		return h
	}
	change, ok := peer.ChangeSince(ctx, last.SealPages)
	if !ok {
		return h
	}
	if table, _ := last.Table(); peer.Job.Rule == job.Seal {
		peer.Policy.LikelyTable = change.Table(table)
	}
	h.Runs = onlyFrom(last, change.Runs)
	h.Open = func(f runs.File) (draft.OldFile, error) { return disk.OpenPlain(disk.Join(top, f.Name), f.Size) }
	return h
}

// onlyFrom drops the runs whose sources are not on the last copy's record. So no seal can have any other file read.
func onlyFrom(last *depot.Outline, m runs.Map) runs.Map {
	wanted, recorded := map[runs.File]bool{}, map[string]bool{}
	for _, some := range m {
		for _, r := range some {
			wanted[*r.Source] = true
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	names, _ := last.Names(func(f dataset.File) bool { return !f.Seal && wanted[runs.File{Name: f.Name, Size: f.Size}] })
	for _, name := range names {
		recorded[name] = true
	}
	for file, some := range m {
		m[file] = slices.DeleteFunc(some, func(r runs.Run) bool { return !recorded[r.Source.Name] })
	}
	return m
}
