package legacy

import (
	"maps"
	"slices"

	"mete/internal/facts"
)

// retract states what a job found to be false. It comes before the job's facts, so that a log which is cut short trusts no more than a whole one.
func (j *oldJob) retract() {
	of := func(why facts.Reason) facts.Retraction {
		return facts.Retraction{Why: why, At: j.at, Job: facts.IDOf(j.id), Seal: facts.SealOf(j.Job)}
	}
	misfits, refuted := j.misfits, j.refuted || j.standoff
	if j.host == "" { // release 0790001 did not say who had found a misfit, and on meeting too many liars it only took its verdicts back
		misfits, refuted = j.reported, refuted || j.pardoned && !j.finished
	}
	if refuted && j.Rule.Signed() {
		j.log.Retract(of(facts.Refuted))
	}
	if refuted && j.pardoned && !j.finished {
		j.log.Retract(of(facts.Outvoted))
	}
	for _, file := range j.suspects(misfits) {
		r := of(facts.Contradicted)
		r.File = facts.Key(j.Files.At(file))
		j.log.Retract(r)
	}
	if j.finished {
		return
	}
	for _, file := range slices.Sorted(maps.Keys(j.mismatched)) {
		r := of(facts.SumFailed)
		if r.File = facts.Key(j.Files.At(file)); r.File.Checksum.Trusted() && !j.vaultSums[file] {
			r.Why = facts.HashFailed
		}
		j.log.Retract(r)
	}
}

// suspects returns the files that may be at fault in the pieces where the vault contradicted the job's seal.
func (j *oldJob) suspects(misfits []misfit) (files []int) {
	for _, m := range misfits {
		for e := range j.Layout.Extents(m.piece) {
			if len(j.SealPages) > 0 && (m.file < 0 || m.file == e.File) {
				files = append(files, e.File)
			}
		}
	}
	slices.Sort(files)
	return slices.Compact(files)
}
