package replica

import (
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

// takeLoose takes the spot checks and the beginnings of pieces that other, unfinished jobs have paid for.
func (h *importer) takeLoose(bases []*Replica, p depot.Policy) error {
	layout, taken := h.job.Layout, map[int64]bool{}
	private := map[int]dataset.Hash{} // whose beginnings are of the read that is in quarantine
	for _, file := range h.quarantined(bases, p) {
		maps.Copy(private, file.Roots)
	}
	for base := range h.opener.each(bases) {
		if base.Finished() || base.Job.ID == h.job.ID || base.Job.ChunkSize != h.job.ChunkSize {
			continue
		}
		loose, err := depot.LooseChunks(base.Job, base.out)
		if err != nil {
			return err
		} else if len(loose) == 0 {
			continue
		}
		heirs := base.heirsOfReads(h.job, p, bases)
		if first, end := h.job.Pages(); first < end && h.sharesTable(base) && heirs != nil {
			heirs[len(base.Job.Files)-1] = len(h.job.Files) - 1
		}
		for _, old := range slices.Sorted(maps.Keys(loose)) {
			at := base.Job.Layout.Chunk(old)
			file, ok := heirs[at.File]
			if !ok || h.failed[file] {
				continue
			}
			first, _ := layout.FilePieces(file)
			chunk := layout.Extent(file, first).FirstChunk + at.Offset/int64(h.job.ChunkSize)
			piece, _ := layout.Locate(chunk)
			if _, isPrivate := private[piece]; !isPrivate && !taken[chunk] && !h.has(file, piece) && h.wantsLoose(chunk) && layout.Chunk(chunk).Size == len(loose[old].Data) {
				depot.KeepLoose(h.store, chunk, loose[old])
				taken[chunk] = true
			}
		}
	}
	return nil
}

// heirsOfReads returns, by this job's file, the file of j for which a read of that is as good as j's own.
func (r *Replica) heirsOfReads(j *job.Job, p depot.Policy, bases []*Replica) map[int]int {
	// Under a seal no read is pinned to a version, so only a seal can judge it.
	if sealed := len(j.SealPages) > 0; !sealed && (len(r.Job.SealPages) > 0 || !p.HasHost(r.host)) || r.refuted() {
		return nil
	}
	heirs, blamed := map[int]int{}, r.blamed(bases)
	own := *r
	own.proven = true
	for _, f := range pairs(j, &own) {
		was := r.Job.Files[f.old]
		if d := r.doubts(j, f, p, bases); d.failure == noFailure && !d.newHash && !blamed[was.Name] {
			heirs[f.old] = f.file
		}
	}
	return heirs
}
