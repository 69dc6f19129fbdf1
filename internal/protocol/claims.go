package protocol

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// signer holds this peer's own claims, and what it makes of the ledger's.
type signer struct {
	mine    bitset.Set // claimed, whether signed yet or not
	unsent  []wire.Claim
	oldest  time.Duration // when the first of unsent was made
	began   time.Duration // when this spell of claiming began
	flushed time.Duration

	// settled pieces have a quorum in the ledger.
	settled bitset.Set
	// enough pieces need no more claims: they are settled, or at their file's depth.
	enough bitset.Set
	// provisional pieces have a claim that is good enough to pull them on.
	provisional bitset.Set
}

func (s *signer) init(pieces int) {
	*s = signer{mine: bitset.New(pieces), settled: bitset.New(pieces), enough: bitset.New(pieces), provisional: bitset.New(pieces), flushed: never}
}

// claim queues a claim on a piece whose true root is known.
func (p *Peer) claim(i int) {
	s := &p.signer
	if !p.pieces.sure.Has(i) {
		panic("protocol: claiming a piece that is not verified")
	}
	if s.mine.Has(i) {
		return
	}
	if len(s.unsent) == 0 {
		s.oldest = p.now
		if p.now-s.flushed > p.patience() {
			s.began = p.now
		}
	}
	s.mine.Add(i)
	s.unsent = append(s.unsent, wire.Claim{Piece: i, Root: p.pieces.root[i]})
}

// sign sends out the queued claims. Every peer checks every batch, so batches
// start small, to get data moving, and then grow with the time spent reading.
func (p *Peer) sign() {
	s := &p.signer
	least := time.Duration(p.job.Peers) * 1500 * time.Microsecond
	wait := min(max((p.now-s.began)/4, least), 30*time.Second)
	idle := len(p.reader.active) == 0 && p.now-s.flushed >= least
	if len(s.unsent) == 0 || p.now-s.oldest < wait && !idle && s.flushed != never {
		return
	}
	for claims := range slices.Chunk(s.unsent, wire.MaxClaims) {
		p.admitClaims(p.notary.SignClaims(claims), true)
	}
	s.unsent, s.flushed = nil, p.now
}

// admitClaims enters a batch with a good signature in the ledger, and passes it on.
func (p *Peer) admitClaims(c *wire.Claims, record bool) {
	if p.ledger.Convicted(c.Signer) {
		return
	}
	if e := p.ledger.Incriminates(c); e != nil {
		p.convict(e, true)
		return
	}
	seen := make([]bool, len(c.Claims))
	for n, claim := range c.Claims {
		seen[n] = len(p.ledger.Tallies(claim.Piece)) > 0
	}
	if !p.ledger.Add(c) {
		return
	}
	p.publish(c.ID)
	if record {
		n := -1 // Batch asks about pieces in order, and may skip some
		p.emit(Record{wire.Encode(nil, p.ledger.Batch(c.ID, func(piece int) bool {
			for n++; c.Claims[n].Piece != piece; n++ {
			}
			return seen[n]
		}))})
	}
	for _, claim := range c.Claims {
		if c.Signer == p.self {
			p.signer.mine.Add(claim.Piece)
		}
		if p.pieces.sure.Has(claim.Piece) && claim.Root != p.pieces.root[claim.Piece] {
			p.hints.refuted[c.Signer] = true
		}
		p.review(claim.Piece)
	}
}

// withinQuota bounds what one signer can make this peer keep. An honest one
// stays far below it, and a stall lifts it in case that is ever not so.
func (p *Peer) withinQuota(signer int) bool {
	batches, claims := p.ledger.Signed(signer)
	scale := 1 + p.hints.spare()
	return batches < batchQuota*scale && float64(claims) < (4*p.credit()/float64(p.job.PieceChunks)+float64(len(p.files.list)+wire.MaxClaims))*float64(scale)
}

// review derives what the ledger says of a piece.
func (p *Peer) review(i int) {
	if p.job.Rule.Signed() {
		s := &p.signer
		if !s.settled.Has(i) {
			if root, ok := p.ledger.Settled(i); ok {
				s.settled.Add(i)
				p.learn(i, root)
			}
		}
		f := p.fileOf(i)
		if s.settled.Has(i) || f.depth == byQuorum {
			s.enough.Put(i, s.settled.Has(i))
		} else {
			p.reviewDepth(i, f)
		}
		p.noticeRivals(i, f)
	}
	p.refresh(i)
}

// reviewDepth is review for a piece that its file's checksum will settle.
func (p *Peer) reviewDepth(i int, f *file) {
	s, held := &p.signer, &p.pieces
	if f.verdict == match {
		// Nothing is left to find out. One living claim lets others fetch the piece.
		_, backed := p.ledger.Backer(p.ledger.Tally(i, held.root[i]), 0)
		s.enough.Put(i, backed)
		return
	}
	claims, ours := 0, false
	p.inTurn(i, f, func(root dataset.Hash) {
		claims++
		ours = ours || root == held.root[i]
	})
	was := s.enough.Has(i)
	s.enough.Put(i, claims >= f.depth)
	s.provisional.Put(i, claims > 0)
	if was && claims < f.depth {
		p.reader.stale = true
	}
	// Bytes whose signers are all convicted are kept while no other root is
	// claimed: most of what a careful liar signs is true.
	if held.held.Has(i) && !held.sure.Has(i) && !ours && claims > 0 {
		if _, backed := p.ledger.Backer(p.ledger.Tally(i, held.root[i]), 0); !backed {
			p.drop(i)
		}
	}
}

// inTurn calls f with each claim on a piece whose signer is next in its order.
// Claims out of turn are ignored, or any liar could poison every piece.
func (p *Peer) inTurn(i int, file *file, f func(root dataset.Hash)) {
	unseen := 0
	for _, t := range p.ledger.Tallies(i) {
		unseen += len(t.Signers)
	}
	window := file.depth + p.widening()
	for _, peer := range p.order.Readers(i) {
		if unseen == 0 || window == 0 {
			return
		}
		t := p.ledger.ClaimBy(i, peer)
		if t != nil {
			unseen--
		}
		switch {
		case p.ledger.Convicted(peer):
		case t != nil:
			f(t.Root)
			window--
		case !p.hints.suspect[peer]:
			window--
		}
	}
}

// widening is how far past its turn a claim is still taken. Others may have
// passed over a reader that this peer has no reason to suspect.
func (p *Peer) widening() int {
	switch {
	case p.job.Rule != job.Checksum:
		return 0
	case p.reader.late:
		return p.job.Peers
	}
	return min(max(1<<min(p.hints.starved/(2*time.Second), maxStall)-1, p.hints.spare()), p.job.Peers)
}

// standing reports whether bytes with this root may be held as provisional.
func (p *Peer) standing(i int, root dataset.Hash) (ok bool) {
	if f := p.fileOf(i); p.job.Rule.Signed() && f.depth != byQuorum {
		p.inTurn(i, f, func(claimed dataset.Hash) { ok = ok || claimed == root })
	}
	return ok && p.ledger.Tally(i, root).Refutation == nil
}

// claimsNeeded is how many of a piece's first readers must come through.
func (p *Peer) claimsNeeded(f *file, readers int) int {
	if f.depth == byQuorum {
		return p.ledger.Table.Need(readers)
	}
	return f.depth
}

// countsTowards reports whether a reader has done its part for a piece, or is trusted to.
func (p *Peer) countsTowards(i int, f *file, peer int, trusted bool) bool {
	switch {
	case p.ledger.Convicted(peer):
		return f.depth == byQuorum // there, a known liar is one fewer unknown
	case trusted:
		return true
	}
	return !p.hints.refuted[peer] && p.ledger.ClaimBy(i, peer) != nil
}

func (p *Peer) claimedPieces() (n int) {
	for i := range p.pieces.count {
		if len(p.ledger.Tallies(i)) > 0 {
			n++
		}
	}
	return n
}
