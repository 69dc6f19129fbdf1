package adversary

import (
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// These prey on the passes that follow a mismatch. A forgery lasts as long as the
// run of liars at the head of its lane, so they put theirs in the lane with the longest.

const (
	passRanks   = 16              // how far down their lanes the liars sign
	rewindEvery = 8 * time.Second // less than a large file takes to hash
)

// LongestRun returns the longest run of liars at the head of any lane.
func LongestRun(j *job.Job, liars []int) (longest []int) {
	lanes := j.Orders().Lanes
	for piece := range min(j.Layout.Pieces(), j.Peers) {
		var run []int
		for _, peer := range lanes.Readers(lanes.Of(piece)) {
			if !slices.Contains(liars, peer) {
				break
			}
			run = append(run, peer)
		}
		if len(run) > len(longest) {
			longest = run
		}
	}
	return longest
}

// A siege is the lane with the longest run, and how far the night has come.
type siege struct {
	run     []int
	pieces  []int
	passing bool // some peer has every piece, and will find that they do not match
	fallen  int  // forgers that have been convicted
}

// lay returns the siege that all the liars share, or nil if the job has no passes. Once
// those begin, the liar signs the truth in all other lanes, which opens the gate early.
func (l *liar) lay() *siege {
	if l.siege == nil {
		var peers []int
		for _, ally := range l.liars {
			peers = append(peers, ally.self)
		}
		if l.siege = (&siege{run: LongestRun(l.job, peers)}); len(l.siege.run) > 0 {
			l.siege.pieces = slices.Collect(l.orders.Lanes.Pieces(l.siege.run[0]))
		}
	}
	s, signed := l.siege, false
	if l.job.Rule != job.Checksum || len(s.run) == 0 {
		l.oblige(l.part(l.self))
		return nil
	}
	l.each(&l.swarm, time.Second, func(c *Link) { s.passing = s.passing || c.held == l.pieces })
	l.every(time.Second, func() {
		if s.passing && !signed {
			signed = true
			besieged := func(i int) bool { return slices.Contains(s.pieces, i) }
			l.claim(slices.DeleteFunc(l.ranked(l.self, passRanks), besieged), l.trueRoot)
		}
	})
	l.host(l.asClaimed, false)
	return s
}

// outlast forges the first and the last piece of that lane: one is dear to hash again, and one is found late. It leaves all
// other reading to the honest. When the forger falls, the next in the run signs forgeries of its own, and all serve those.
func outlast(l *liar) {
	s := l.lay()
	if s == nil {
		return
	}
	ends := slices.Compact([]int{s.pieces[0], s.pieces[len(s.pieces)-1]})
	for _, i := range s.pieces {
		l.forged.Put(i, slices.Contains(ends, i))
		l.offered.Add(i)
	}
	follow := func() {
		if l.author = s.run[s.fallen]; l.author == l.self {
			l.forge(ends)
			l.call(&l.swarm, l.victims[l.seat%len(l.victims)]) // so that its claims get out
		}
	}
	if l.author = s.run[0]; l.author == l.self {
		l.forge(ends)
		l.oblige(s.pieces)
	}
	l.every(time.Second/2, follow)
	l.swarm.onMessage = append(l.swarm.onMessage, func(_ *Link, message wire.Message) bool {
		m, ok := message.(*wire.Offer)
		verdict := wire.NoteID{Kind: wire.EvidenceNote, Peer: s.run[s.fallen]}
		if ok && s.fallen+1 < len(s.run) && slices.Contains(m.IDs, verdict) {
			s.fallen++
		}
		return false
	})
}

// rewind has each liar forge the first piece of its own lane. Once the files are full, they
// give themselves up one at a time, and each repair starts the hash over before it has a verdict.
func rewind(l *liar) {
	if s, part := l.lay(), l.part(l.self); s != nil && len(part) > 0 {
		for _, ally := range l.liars {
			if theirs := l.part(ally.self); len(theirs) > 0 {
				l.forged.Add(theirs[0])
				l.offered.Add(theirs[0])
			}
		}
		l.forge(part[:1])
		l.confess(s, part[0], l.seat+1)
		l.oblige(part)
	}
}

// rewindLate does so where the first passes cannot stop it. The longest run's
// lane is left unsigned, so that its pieces scatter, and each liar to whom one falls forges it.
func rewindLate(l *liar) {
	s := l.lay()
	if s == nil {
		return
	}
	if l.self != s.run[0] {
		l.oblige(l.part(l.self))
	}
	var forgers []int
	for _, i := range s.pieces[:(len(s.pieces)+1)/2] { // the rest would leave little to hash
		for rank, peer := range l.orders.Readers(i) {
			if rank == 0 {
				continue
			}
			if l.byPeer[peer] != nil && !slices.Contains(forgers, peer) {
				l.forged.Add(i)
				l.offered.Add(i)
				if forgers = append(forgers, peer); peer == l.self {
					l.forge([]int{i})
					l.confess(s, i, len(forgers))
				}
			}
			break
		}
	}
}

// confess has a liar give evidence against its own forgery, when its turn comes.
func (l *liar) confess(s *siege, piece, turn int) {
	var began time.Duration
	batch := l.notes[wire.NoteID{Kind: wire.ClaimsNote, Peer: l.self, Seq: l.batches - 1}]
	l.every(TickEvery, func() {
		if !s.passing {
			began = l.now
		} else if l.now >= began+time.Duration(turn-1)*rewindEvery {
			l.publish(wire.NoteID{Kind: wire.EvidenceNote, Peer: l.self}, func(peer int) wire.Message {
				forged, truth, at := l.leaves(version{piece, allies}), l.leaves(version{piece, vault}), 0
				for forged[at] == truth[at] {
					at++
				}
				e := ledger.Forgery(forged, at, batch(peer).(*wire.Claims))
				e.Truth = l.notary.Testify(l.job.Layout.Piece(piece).FirstChunk+int64(at), truth[at])
				return e
			})
		}
	})
}
