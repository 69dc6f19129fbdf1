package swarm

import (
	"slices"

	"mete/internal/place"
	"mete/internal/wire"
)

// A neighbour serves its latest pieces from memory, and any other from its disk. Where disks set the pace, and not links, those
// reads cost more than rare pieces gain. So a peer whose own disk is busy asks first for the pieces that were offered last.
// A piece then crosses the fleet in one go, once anybody has read it.

// warmBytes is how much of its latest pieces a neighbour is taken to have in memory.
const warmBytes = 24 << 20

// noteWarm follows an offer.
func (s *Swarm) noteWarm(l *link, r wire.Run) {
	size := s.job.Layout.PieceSize()
	if size <= wire.LongPiece || r.To-r.From > warmBytes/size {
		return
	}
	for i := r.From; i < r.To; i++ {
		l.stream.warm = append(l.stream.warm, warmPiece{i, s.view.Progress().HeldBytes})
	}
	l.stream.warm = l.stream.warm[max(len(l.stream.warm)-warmBytes/size, 0):]
}

// A warmPiece was offered when this peer held so many bytes. The neighbour has gained about as much since.
type warmPiece struct {
	piece int
	held  int64
}

// pickWarm returns up to count wanted pieces that l has in memory, and the most to ask of it in all.
// While the disk has work, and any neighbour has a warm piece to give, none is asked for a cold one.
func (s *Swarm) pickWarm(l *link, count int) (picks []int, most int) {
	if s.uplink.writing <= diskQueue || s.Abreast() || !l.sharesFreely() {
		return nil, count
	}
	for len(picks) < count && s.hasWarm(l) {
		picks = append(picks, l.stream.warm[0].piece)
		s.pulls.awaited.Add(l.stream.warm[0].piece)
	}
	if s.view.Writing() > diskQueue && slices.ContainsFunc(s.links, func(other *link) bool { return other.sharesFreely() && s.reliable(other) && s.hasWarm(other) }) {
		return picks, len(picks)
	}
	return picks, count
}

// sharesFreely reports whether a neighbour may be asked for any piece that it offers.
func (l *link) sharesFreely() bool { return l.distance == place.SameRack && !l.thin && !l.dependent }

// hasWarm drops the pieces that have gone cold, or are not to be asked for, and reports whether any is left.
func (s *Swarm) hasWarm(l *link) bool {
	l.stream.warm = slices.DeleteFunc(l.stream.warm, func(w warmPiece) bool {
		return s.view.Progress().HeldBytes-w.held > warmBytes || !l.have.Has(w.piece) || s.wanted(w.piece>>6)>>(w.piece&63)&1 == 0
	})
	return len(l.stream.warm) > 0
}
