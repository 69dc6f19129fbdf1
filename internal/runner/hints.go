package runner

import (
	"context"
	"slices"

	"mete/internal/bitset"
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
	if peer.Job.Rule != job.Seal { // under the direct rule, every byte must be this peer's own read
		return h
	}
	if h.Zeros = peer.Zeros(); !peer.HasHistory() || peer.Base == "" {
		return h
	}
	last := depot.LastCopy(peer.Base)
	top, err := state.Locate(peer.Base)
	if last == nil || err != nil || slices.Equal(last.SealPages, peer.Job.SealPages) {
		return h
	}
	change, ok := peer.ChangeSince(ctx, last.SealPages, last.SealEdition)
	if !ok {
		return h
	}
	table, _ := last.Table() // without it the fleet reads the new one
	likely := change.Table(table)
	peer.Policy.LikelyTable = func() (table []byte) { // copies of the policy last as long as the job, and must not keep it
		table, likely = likely, nil
		return table
	}
	h.Runs = onlyFrom(last, change.Runs)
	h.Open = func(f runs.File) (draft.OldFile, error) { return disk.OpenPlain(disk.Join(top, f.Name), f.Size) }
	return h
}

// holesOf joins pieces of zeros into spans of their files.
func holesOf(layout *dataset.Layout, zeros bitset.Set) map[string][]disk.Span {
	holes := map[string][]disk.Span{}
	for piece := range zeros.All() {
		at := layout.Piece(piece)
		name, end := layout.Files.At(at.File).Name, at.Offset+int64(at.Size)
		if spans := holes[name]; len(spans) > 0 && spans[len(spans)-1].To == at.Offset {
			spans[len(spans)-1].To = end
		} else {
			holes[name] = append(spans, disk.Span{From: at.Offset, To: end})
		}
	}
	return holes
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
