package verify

import (
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// Later jobs believe a piece only as far as its evidence goes; see package facts. Nothing in this file bears on what this job does.

type testimony struct {
	why            []step.Evidence // by piece: the latest reason to be sure of its root
	shown          []step.Evidence // and the latest that the store has been told
	quorumsDoubted bool            // so no quorum is evidence
}

// evidence returns why a piece is settled.
func (s *State) evidence(i int) step.Evidence {
	why := s.why[i]
	if !s.Settled(i) || s.quorumsDoubted && (why == step.Voted || why == step.Unopposed) {
		return step.NoEvidence
	}
	return why
}

// settle tells the store that a good piece is settled, and why.
func (s *State) settle(i int, why step.Evidence) {
	s.settled.Add(i)
	s.shown[i] = s.evidence(i)
	s.out.Emit(step.Settle{Piece: i, Root: s.root[i], Why: why})
}

func (s *State) takeBack(r step.Retract) {
	if !s.recovering {
		s.out.Emit(r)
	}
}

func (s *State) doubtReads(i int) { s.takeBack(step.Retract{What: step.Misread, Piece: i}) }

// doubtQuorums takes back every quorum. Should the doubt end, each is shown again.
func (s *State) doubtQuorums() {
	s.quorumsDoubted = true
	s.takeBack(step.Retract{What: step.Refuted})
	for i, why := range s.shown {
		if why == step.Voted || why == step.Unopposed {
			s.shown[i] = step.NoEvidence
		}
	}
}

// doubtSeal follows a misfit in a piece.
func (s *State) doubtSeal(i int) {
	if s.Job.Rule == job.Seal {
		s.takeBack(step.Retract{What: step.Contradicted, Files: Testimony{Culprits: s.culprits}.Suspects(s.Job, i)})
	}
}
