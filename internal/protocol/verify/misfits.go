package verify

import (
	"encoding/binary"
	"slices"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// A misfit is a piece that fails a check which only its reader can make: against the seal, or against the sum
// of a small file. Nobody can then deliver it, so the gate may stay shut, and the others must be told where to look.

func (s *State) misfit(i int) {
	if !s.misfits.Has(i) {
		record := binary.AppendUvarint([]byte{misfitRecord}, uint64(i))
		if file, ok := s.culprits[i]; ok {
			record = binary.AppendUvarint(record, uint64(file))
		}
		s.emitRecord(record)
		s.doubtSeal(i)
	}
	s.misfits.Add(i)
	s.misfitted = true
	s.Report(s.Self, i) // for the next run, by which time the vault may have been mended
}

// Report takes a member's word that a piece is a misfit. Each has one, for all runs: it may cost a read.
func (s *State) Report(peer, i int) {
	if peer == step.Follower {
		return
	}
	if !s.recovering {
		s.Complain(peer)
	}
	if _, had := s.reports[peer]; !had && i < s.Pieces() {
		s.reports[peer] = i
		s.record(reportRecord, i*s.Job.Peers+peer)
	}
}

// Reports is how many members have made one.
func (v *View) Reports() int { return len(v.reports) }

// Reported returns the piece that a peer has reported, if it is still missing and a read would tell.
func (v *View) Reported(peer int) (i int, ok bool) {
	i, ok = v.reports[peer]
	return i, ok && !v.failed && v.Missing(i) && (v.Job.Rule == job.Seal && v.sure.Has(i) || v.presumed(i))
}

// presumed reports whether any file of a piece has a checksum that is only presumed.
func (v *View) presumed(i int) bool {
	for e := range v.Job.Layout.Extents(i) {
		if v.Job.Files.At(e.File).Checksum.Presumed() {
			return true
		}
	}
	return false
}

// Misfit returns one that this peer has found, unless other peers have since delivered it.
func (v *View) Misfit() (piece int, ok bool) {
	if !v.misfitted {
		return 0, false
	}
	for piece := range v.misfits.All() {
		if v.failed || !v.Settled(piece) {
			return piece, true
		}
	}
	return 0, false
}

// A misfit under a seal means that the seal is wrong, or that only this peer's way to the vault is. The fleet can tell
// which: the others read the piece too, and either deliver it or complain of it. The seal checks what they deliver.

// BlameSealAtOnce has this peer do without that.
func (s *State) BlameSealAtOnce() { s.atOnce = true }

// fleetJudgesSeal reports whether a misfit waits for the fleet. A follower reads only when its fleet is gone,
// and a marker's root is no publisher's word, but comes of an earlier read.
func (v *View) fleetJudgesSeal(i int) bool {
	if v.Job.Rule != job.Seal || v.atOnce || v.Follows() && !v.Job.Seats {
		return false
	}
	markers, _ := v.Job.MarkerRoots()
	return !slices.Contains(markers, i)
}

// AwaitsMisfit reports whether this peer waits for the fleet's copy of one.
func (v *View) AwaitsMisfit() bool {
	_, ok := v.Misfit()
	return ok && !v.failed
}

// DoubtsSeal reports whether it does, and has no proof yet that others can read what it cannot. Any further read may then be wasted.
func (v *View) DoubtsSeal() bool { return v.AwaitsMisfit() && !v.outread }

// Complain takes the word of another member, or of a seat's holder, that it lacks a misfit of its own. That stands for the rest of the run.
func (s *State) Complain(member int) {
	if member != s.Self {
		s.complainers.Add(member)
	}
}

// complaints counts the members that have complained, for a peer that is one of them.
func (v *View) complaints() int { return 1 + v.complainers.Count(0, v.Job.Peers) }

// judgeSeal blames the seal once more members complain than may be faulty, and as many as must be sound.
func (s *State) judgeSeal() {
	if j := s.Job; s.AwaitsMisfit() && s.complaints() >= max(j.Peers-j.Faulty, j.Faulty+1) {
		s.blameMisfit()
	}
}

// JudgeSealAtStandstill blames it on fewer complaints, if over f members complain or are absent, so that the rest may never get to
// the piece. But this peer's own complaint is not enough while it can expect the absent ones back. Nor, once the fleet
// has delivered a misfit, are any that may all be the faulty members'.
func (s *State) JudgeSealAtStandstill(absent bitset.Set, expectsFleet bool) {
	if !s.AwaitsMisfit() {
		return
	}
	j, unable, enough := s.Job, s.complaints(), 2
	for member := range absent.All() {
		if !s.complainers.Has(member) {
			unable++
		}
	}
	if s.outread {
		enough = max(enough, j.Peers-j.Faulty)
	}
	if unable > j.Faulty && (!expectsFleet || s.complaints() >= min(enough, j.Faulty+1)) {
		s.blameMisfit()
	}
}

func (s *State) blameMisfit() {
	i, _ := s.Misfit()
	s.contradiction(i)
}
