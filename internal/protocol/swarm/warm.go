package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/place"
	"mete/internal/wire"
)

// A node serves its latest pieces from memory, and any other from its disk, which must also write the copy and read it back.
// So on fast links a node asks first for the pieces that a neighbour offered last, which are called warm. A piece then crosses
// the site in one go, once anybody has read it. A neighbour whose disk is its limit is asked for a cold piece only when
// no other has anything cheaper to give. See journal/serving-from-memory.md.

const (
	// warmBytes is how much a neighbour may take in after a piece, and still have that in memory when the request comes.
	warmBytes = 24 << 20
	// cachedBytes is the most that a node keeps in the page cache.
	cachedBytes = 256 << 20
)

// A warmPiece is an offer, and when it came.
type warmPiece struct {
	piece int
	at    time.Duration
}

// outgrowsMemory reports whether this job moves so much that most pieces leave a node's memory before the end.
func (s *Swarm) outgrowsMemory() bool {
	p := s.view.Progress()
	return s.job.Layout.PieceSize() > wire.LongPiece && s.job.Layout.Bytes()-p.HeldBytes+p.FromPeers+p.FromVault > cachedBytes
}

// watchDisk tells the neighbours when the disk begins or ceases to be this node's limit. That lasts through the read-back.
func (s *Swarm) watchDisk() {
	u := &s.uplink
	lasts := u.diskBound && (u.writing > diskQueue/2 || s.view.Complete() && !s.view.Finished())
	if bound := lasts || u.writing > diskQueue && s.outgrowsMemory(); bound != u.diskBound {
		u.diskBound = bound
		s.beatAll()
	}
}

// noteWarm follows an offer.
func (s *Swarm) noteWarm(l *link, r wire.Run) {
	most := warmBytes / s.job.Layout.PieceSize()
	if r.To-r.From > most || s.job.Layout.PieceSize() <= wire.LongPiece {
		return
	}
	for i := r.From; i < r.To; i++ {
		l.stream.warm = append(l.stream.warm, warmPiece{i, s.now})
	}
	l.stream.warm = l.stream.warm[max(len(l.stream.warm)-most, 0):]
}

// pickWarm returns the first pieces to ask of l, and the most to ask of it in all, which is up to count.
// Fresh pieces are never held back, since nobody else has them yet.
func (s *Swarm) pickWarm(l *link, count int) (picks []int, most int) {
	// Pieces that a checksum waits for are pulled in its order, unless disks set the pace.
	pays := l.diskBound || s.uplink.writing > diskQueue || s.flow.Fast() && s.outgrowsMemory() && s.view.Unchecked() == 0
	if !pays || len(l.stream.warm) == 0 && !l.diskBound || s.Abreast() || !l.sharesFreely() {
		return nil, count
	}
	addFresh := func() { picks = s.pickAmong(l, 0, len(s.pulls.awaited), picks, count, 1) }
	if !l.diskBound {
		addFresh()
	}
	for len(picks) < count && s.hasWarm(l) {
		latest := l.stream.warm[len(l.stream.warm)-1].piece
		picks = append(picks, latest)
		s.pulls.awaited.Add(latest)
	}
	if len(picks) < count && l.diskBound && s.starved < 2*time.Second && slices.ContainsFunc(s.links, s.givesCheaply) {
		addFresh()
		return picks, len(picks)
	}
	return picks, count
}

// givesCheaply reports whether a neighbour has more to give, from its memory or from a disk that has time for that.
func (s *Swarm) givesCheaply(l *link) bool {
	return l.sharesFreely() && s.reliable(l) && (s.hasWarm(l) || !l.diskBound && !l.stream.dry && !s.weak(l))
}

// sharesFreely reports whether a neighbour may be asked for any piece that it offers.
func (l *link) sharesFreely() bool { return l.distance == place.SameRack && !l.thin && !l.dependent }

// hasWarm drops a neighbour's latest offers until the last one is warm and worth asking for, and reports whether any is left.
func (s *Swarm) hasWarm(l *link) bool {
	f, lasts := &l.stream, seconds(warmBytes, cmp.Or(l.down, s.flow.Down.Best))
	for ; len(f.warm) > 0; f.warm = f.warm[:len(f.warm)-1] {
		w := f.warm[len(f.warm)-1]
		if s.now-w.at <= lasts && l.have.Has(w.piece) && s.wanted(w.piece>>6)>>(w.piece&63)&1 != 0 {
			return true
		}
	}
	return false
}
