// Package ledger keeps the signed claims and the convictions of one job, and
// says which roots they settle. It knows nothing of time: a verdict depends on
// signatures and the reader orders alone.
package ledger

import (
	"bytes"
	"slices"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/order"
	"mete/internal/quorum"
	"mete/internal/wire"
)

// A Ledger holds claims whose signatures the caller has checked.
type Ledger struct {
	Table *quorum.Table

	job      *job.Job
	order    *order.Order
	tallies  [][]Tally // by piece. A signer is in at most one tally of a piece.
	batches  map[wire.NoteID]*batch
	signers  []signer
	leaders  []leader   // by piece
	guilty   bitset.Set // the signers with evidence, packed, since every walk of an order asks
	convicts int
	marked   []bool // scratch for shortfall, all false between calls. SignedBy is slower in BenchmarkSettle
}

// A Tally is one root of a piece and all who signed it, convicted or not.
type Tally struct {
	Root    dataset.Hash
	Signers []uint16
	// Refutation is set once the root is known to be forged. It is Evidence
	// that lacks only the Claims of whoever is to be convicted.
	Refutation *wire.Evidence

	recheck int        // no quorum is possible until signers and convicts add up to this
	crowd   bitset.Set // Signers again, once they are too many to search
}

// SignedBy reports whether a peer is among the signers.
func (t *Tally) SignedBy(peer int) bool {
	if t.crowd != nil {
		return t.crowd.Has(peer)
	}
	return slices.Contains(t.Signers, uint16(peer))
}

func (t *Tally) add(peer, peers int) {
	t.Signers = append(t.Signers, uint16(peer))
	if t.crowd != nil {
		t.crowd.Add(peer)
	} else if len(t.Signers) >= max(peers/32, 16) {
		t.crowd = bitset.New(peers)
		for _, signer := range t.Signers {
			t.crowd.Add(int(signer))
		}
	}
}

// A leader is the root with the most signers of its piece, or the oldest of those.
// The first root will not do: liars sign junk faster than anyone can read.
type leader struct {
	tally  int32
	hidden bool // an older root begins the same way, so Expand would not find this one
}

type signer struct {
	batches  []*batch
	claims   int
	evidence *wire.Evidence // nil unless convicted
}

// A batch is a wire.Claims that points at its roots instead of repeating them.
type batch struct {
	id        wire.NoteID
	signer    int32
	entries   []entry
	signature wire.Signature
}

type entry struct{ piece, tally int32 }

// New returns an empty ledger.
func New(j *job.Job, o *order.Order) *Ledger {
	return &Ledger{
		Table:   j.QuorumTable(),
		job:     j,
		order:   o,
		tallies: make([][]Tally, j.Layout.Pieces()),
		batches: map[wire.NoteID]*batch{},
		signers: make([]signer, j.Peers),
		leaders: make([]leader, j.Layout.Pieces()),
		guilty:  bitset.New(j.Peers),
		marked:  make([]bool, j.Peers),
	}
}

// Tallies returns the roots claimed for a piece, oldest first. They are the ledger's own.
func (l *Ledger) Tallies(piece int) []Tally { return l.tallies[piece] }

// Tally returns the tally of one root, or nil. It is valid until the next Add.
func (l *Ledger) Tally(piece int, root dataset.Hash) *Tally {
	if i := l.find(piece, root); i >= 0 {
		return &l.tallies[piece][i]
	}
	return nil
}

func (l *Ledger) find(piece int, root dataset.Hash) int {
	for i := range l.tallies[piece] {
		if l.tallies[piece][i].Root == root {
			return i
		}
	}
	return -1
}

// ClaimBy returns the tally that a peer signed for a piece, or nil.
func (l *Ledger) ClaimBy(piece, peer int) *Tally {
	for i := range l.tallies[piece] {
		if t := &l.tallies[piece][i]; t.SignedBy(peer) {
			return t
		}
	}
	return nil
}

// Backer returns a signer of t who isn't convicted; which one depends on turn.
func (l *Ledger) Backer(t *Tally, turn int) (peer int, ok bool) {
	if t == nil {
		return 0, false
	}
	for i := range t.Signers {
		if peer := int(t.Signers[(i+turn)%len(t.Signers)]); !l.Convicted(peer) {
			return peer, true
		}
	}
	return 0, false
}

// Signed returns how many batches and claims of a peer the ledger holds.
func (l *Ledger) Signed(peer int) (batches, claims int) {
	return len(l.signers[peer].batches), l.signers[peer].claims
}

// Expand spells out the short roots of c, as far as they are known. A wrong
// guess shows when the batch does not match its ID.
func (l *Ledger) Expand(c *wire.Claims) {
	for i := range c.Claims {
		claim := &c.Claims[i]
		if !claim.Short || claim.Piece >= len(l.tallies) {
			continue
		}
		for _, t := range l.tallies[claim.Piece] {
			if bytes.HasPrefix(t.Root[:], claim.Root[:wire.ShortRoot]) {
				claim.Root, claim.Short = t.Root, false
				break
			}
		}
	}
}

// Incriminates returns the evidence that c gives against its own signer, if it
// contradicts an earlier batch or backs a refuted root.
func (l *Ledger) Incriminates(c *wire.Claims) *wire.Evidence {
	for _, claim := range c.Claims {
		if t := l.ClaimBy(claim.Piece, c.Signer); t != nil && t.Root != claim.Root {
			return &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{*l.BatchOn(claim.Piece, c.Signer), *c}}
		}
		if t := l.Tally(claim.Piece, claim.Root); t != nil && t.Refutation != nil {
			return Against(t.Refutation, c)
		}
	}
	return nil
}

// Against completes a refutation with the claims of one who signed the root.
func Against(refutation *wire.Evidence, c *wire.Claims) *wire.Evidence {
	e := *refutation
	e.Claims = []wire.Claims{*c}
	return &e
}

// Add records a batch that does not incriminate its signer. It reports false,
// and keeps nothing, if the batch says nothing new.
func (l *Ledger) Add(c *wire.Claims) bool {
	if !slices.ContainsFunc(c.Claims, func(claim wire.Claim) bool { return l.ClaimBy(claim.Piece, c.Signer) == nil }) {
		return false
	}
	b := &batch{id: c.ID, signer: int32(c.Signer), signature: c.Signature, entries: make([]entry, len(c.Claims))}
	for n, claim := range c.Claims {
		i := l.find(claim.Piece, claim.Root)
		if i < 0 {
			i = len(l.tallies[claim.Piece])
			l.tallies[claim.Piece] = append(l.tallies[claim.Piece], Tally{Root: claim.Root})
		}
		if t := &l.tallies[claim.Piece][i]; !t.SignedBy(c.Signer) {
			t.add(c.Signer, l.job.Peers)
			l.challenge(claim.Piece, i)
		}
		b.entries[n] = entry{int32(claim.Piece), int32(i)}
	}
	s := &l.signers[c.Signer]
	s.batches, s.claims = append(s.batches, b), s.claims+len(c.Claims)
	l.batches[c.ID] = b
	return true
}

// Batch returns a batch as it was signed, or nil. A piece's leading root, the one
// with the most signers, is cut short where known says that the receiver has it
// already. With known nil, none is.
func (l *Ledger) Batch(id wire.NoteID, known func(piece int) bool) *wire.Claims {
	b := l.batches[id]
	if b == nil {
		return nil
	}
	c := &wire.Claims{ID: id, Signer: int(b.signer), Signature: b.signature, Claims: make([]wire.Claim, len(b.entries))}
	for i, e := range b.entries {
		short := known != nil && l.leads(e) && known(int(e.piece))
		c.Claims[i] = wire.Claim{Piece: int(e.piece), Root: l.tallies[e.piece][e.tally].Root, Short: short}
	}
	return c
}

// LeadingRoots adds to pieces each one whose leading root is claimed in a batch.
func (l *Ledger) LeadingRoots(id wire.NoteID, pieces bitset.Set) {
	if b := l.batches[id]; b != nil {
		for _, e := range b.entries {
			if l.leads(e) {
				pieces.Add(int(e.piece))
			}
		}
	}
}

// leads reports whether a root is its piece's leader, and Expand would find it.
func (l *Ledger) leads(e entry) bool { return l.leaders[e.piece] == leader{tally: e.tally} }

// challenge makes a tally that has gained a signer the leader, if it now is.
func (l *Ledger) challenge(piece, i int) {
	tallies, old := l.tallies[piece], int(l.leaders[piece].tally)
	if lead := len(tallies[i].Signers) - len(tallies[old].Signers); lead > 0 || lead == 0 && i < old {
		alike := func(t Tally) bool { return bytes.HasPrefix(t.Root[:], tallies[i].Root[:wire.ShortRoot]) }
		l.leaders[piece] = leader{int32(i), slices.ContainsFunc(tallies[:i], alike)}
	}
}

// BatchOn returns the batch in which a peer claimed a piece. It must have.
func (l *Ledger) BatchOn(piece, peer int) *wire.Claims {
	for _, b := range l.signers[peer].batches {
		if slices.ContainsFunc(b.entries, func(e entry) bool { return int(e.piece) == piece }) {
			return l.Batch(b.id, nil)
		}
	}
	panic("ledger: a signer in a tally has no batch")
}

// Convict records evidence that the caller has verified. It reports whether the conviction is new.
func (l *Ledger) Convict(e *wire.Evidence) bool {
	s := &l.signers[Accused(e)]
	if s.evidence != nil {
		return false
	}
	s.evidence = e
	l.guilty.Add(Accused(e))
	l.convicts++
	return true
}

// Evidence returns what convicted a peer, or nil.
func (l *Ledger) Evidence(peer int) *wire.Evidence { return l.signers[peer].evidence }

// Convicted reports whether a peer is a proven liar.
func (l *Ledger) Convicted(peer int) bool { return l.guilty.Has(peer) }

// Convicts is the number of proven liars.
func (l *Ledger) Convicts() int { return l.convicts }

// liarsAtLarge is the most liars that can be left unconvicted. Of any more peers than that, one is honest.
func (l *Ledger) liarsAtLarge() int { return max(l.job.Liars-l.convicts, 0) }

// Settled returns the root of a piece that an honest peer must have signed, if there is one.
func (l *Ledger) Settled(piece int) (dataset.Hash, bool) {
	for i := range l.tallies[piece] {
		t := &l.tallies[piece][i]
		votes := len(t.Signers) + l.convicts
		if votes < t.recheck {
			continue
		}
		missing := l.shortfall(piece, t)
		if missing <= 0 {
			return t.Root, true
		}
		t.recheck = votes + missing
	}
	return dataset.Hash{}, false
}

// shortfall is how many more claims or convictions t needs, at the least.
func (l *Ledger) shortfall(piece int, t *Tally) int {
	backers := 0
	for _, peer := range t.Signers {
		l.marked[peer] = true
		if !l.Convicted(int(peer)) {
			backers++
		}
	}
	defer func() {
		for _, peer := range t.Signers {
			l.marked[peer] = false
		}
	}()
	if backers == 0 {
		return 1
	}
	// More backers than there are liars left is enough, wherever they stand.
	least := l.liarsAtLarge() + 1 - backers

	// So is a prefix of the order in which backers and convicts together
	// outnumber the liars that it can hold.
	votes, convicts, margin := 0, 0, l.Table.Quiet()
	for rank, peer := range l.order.Readers(piece) {
		need := l.Table.Need(rank + 1)
		if least <= 0 || need > len(t.Signers)+max(margin, convicts+min(margin, 8)) {
			break // longer prefixes only fall further behind
		}
		if l.Convicted(peer) {
			convicts++
			votes++
		} else if l.marked[peer] {
			votes++
		}
		least = min(least, need-votes)
	}
	return min(least, margin)
}
