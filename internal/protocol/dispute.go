package protocol

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/ledger"
	"mete/internal/merkle"
	"mete/internal/wire"
)

// disputes finds out who lied. A peer that holds one version of a piece, and
// sees a claim on another, asks for that one's leaves. The first leaf that
// differs names a chunk, and the vault's word on it refutes a root.
type disputes struct {
	open map[int]*dispute // by piece: those with rival roots, or a rival to the root held

	checks  []*check               // not yet begun
	running map[int64][]*check     // by the chunk being looked up
	asked   []int64                // of those chunks, the ones asked of the vault
	parties map[int]bool           // to the running checks
	truth   map[int64]dataset.Hash // leaf hashes of chunks, as the vault has them

	// samples are chunks picked in secret, by piece. Each version of such a piece
	// is held against them.
	samples map[int][]int64
}

// A dispute is over one piece, however many rival roots that has.
type dispute struct {
	since, next time.Duration // when it was noticed, and when to ask for an opening
	tries       int
	rank        int // of the first reader that claims a rival; see likeliest
}

func (p *Peer) initDisputes() {
	d := &p.disputes
	*d = disputes{open: map[int]*dispute{}, running: map[int64][]*check{}, parties: map[int]bool{},
		truth: map[int64]dataset.Hash{}, samples: map[int][]int64{}}
	p.drawSamples()
}

func (p *Peer) leaves(i int, data []byte) []dataset.Hash {
	return merkle.Leaves(p.job.Layout.Piece(i).FirstChunk, p.job.ChunkSize, data)
}

// indexOf is a chunk's place in its piece.
func (p *Peer) indexOf(chunk int64) int {
	_, index := p.job.Layout.Locate(chunk)
	return index
}

// rival returns a root other than the one held, and an unconvicted peer that stands
// behind it; or nil, if there is none. Successive turns go through all of them.
func (p *Peer) rival(i, turn int) (t *ledger.Tally, backer int) {
	if p.pieces.sure.Has(i) {
		return p.anyRival(i, turn)
	}
	return p.rivalInTurn(i, turn)
}

// anyRival is rival for a piece whose true root is known, so that every other root is a forgery.
func (p *Peer) anyRival(i, turn int) (t *ledger.Tally, backer int) {
	tallies := p.ledger.Tallies(i)
	for n := range tallies {
		t := &tallies[(n+turn)%len(tallies)]
		if backer, ok := p.ledger.Backer(t, turn); ok && t.Root != p.pieces.root[i] {
			return t, backer
		}
	}
	return nil, 0
}

// rivalInTurn is rival for a provisional piece. Only roots that were claimed in turn
// count, or any liar could bury the one dispute that matters under thousands.
// They come in their readers' order, and each has two turns running; see pursue.
func (p *Peer) rivalInTurn(i, turn int) (t *ledger.Tally, backer int) {
	tallies, ours := p.ledger.Tallies(i), p.pieces.root[i]
	if len(tallies) == 0 || len(tallies) == 1 && tallies[0].Root == ours {
		return nil, 0
	}
	var rivals []*ledger.Tally
	p.inTurn(i, p.fileOf(i), func(root dataset.Hash, _ bool) {
		if t := p.ledger.Tally(i, root); root != ours && t.Refutation == nil && !slices.Contains(rivals, t) {
			rivals = append(rivals, t)
		}
	})
	if len(rivals) == 0 {
		return nil, 0
	}
	t = rivals[turn/2%len(rivals)]
	backer, _ = p.ledger.Backer(t, turn/2/len(rivals))
	return t, backer
}

// rivalRank returns the rank of the first reader that stands behind a rival, if that is less than most.
func (p *Peer) rivalRank(i, most int) int {
	for rank, peer := range p.order.Readers(i) {
		if t := p.ledger.ClaimBy(i, peer); rank == most || t != nil && t.Root != p.pieces.root[i] && !p.ledger.Convicted(peer) {
			return rank
		}
	}
	return most
}

// noticeRivals opens a dispute over a held piece that has a rival, or keeps an open one up to date.
func (p *Peer) noticeRivals(i int, f *file) {
	if !p.pieces.held.Has(i) {
		return
	}
	if d := p.disputes.open[i]; d != nil {
		if !p.pieces.sure.Has(i) {
			d.rank = p.rivalRank(i, d.rank)
		}
		return
	}
	if t, _ := p.rival(i, 0); t != nil {
		// The piece's own readers speak first. Whatever they prove reaches the
		// rest before long, which spares the accused a crowd.
		wait := time.Second
		if !p.signer.mine.Has(i) {
			wait = 2*time.Second + time.Duration(p.job.Peers)*20*time.Millisecond
		}
		p.disputes.open[i] = &dispute{since: p.now, next: p.now + time.Duration(p.rand.Int64N(int64(wait))), rank: p.rivalRank(i, p.job.Peers)}
		if p.inDanger(i, f) {
			f.changed = p.now
		}
	}
}

// inDanger reports whether a dispute may well overturn the version of a piece that is held.
func (p *Peer) inDanger(i int, f *file) (danger bool) {
	if s := &p.pieces; !s.sure.Has(i) && f.depth != byQuorum {
		p.inTurn(i, f, func(root dataset.Hash, credible bool) { danger = danger || credible && root != s.root[i] })
	}
	return danger
}

// disputing reports whether a file has disputes young enough to be worth waiting for.
func (p *Peer) disputing(f *file) bool {
	for i, d := range p.disputes.open {
		if f.first <= i && i < f.end && p.now-d.since < p.patience() && p.inDanger(i, f) {
			return true
		}
	}
	return len(p.disputes.running) > 0 || p.now-f.changed < time.Second
}

// pursueDisputes asks for openings: from a signer next door at once, and
// otherwise, in good time, from any neighbour or a signer called for the purpose.
// After the likeliest, the pieces that this peer has read itself come first.
func (p *Peer) pursueDisputes() {
	if i, ok := p.likeliest(); ok {
		p.pursue(i)
	}
	var mine, others []int
	for _, i := range sortedKeys(p.disputes.open) {
		if p.signer.mine.Has(i) {
			mine = append(mine, i)
		} else {
			others = append(others, i)
		}
	}
	for _, list := range [][]int{mine, others} {
		start := p.rand.IntN(len(list) + 1)
		for n := range min(len(list), 64) {
			p.pursue(list[(start+n)%len(list)])
		}
	}
}

// likeliest picks the dispute that would best explain a mismatch. A starved peer hears claims
// far out of turn, so liars can raise any number of disputes, but not from the head of each order.
func (p *Peer) likeliest() (piece int, ok bool) {
	least := 0
	for i, d := range p.disputes.open {
		if p.now < d.next || p.pieces.sure.Has(i) || p.fileOf(i).verdict != mismatch {
			continue
		}
		if odds := (d.rank + 1) * (d.tries + 1); !ok || odds < least || odds == least && i < piece {
			piece, least, ok = i, odds, true
		}
	}
	return piece, ok
}

// pursue asks one link to open a rival root, or ends a dispute that has no rival left.
func (p *Peer) pursue(i int) {
	d := p.disputes.open[i]
	t, backer := p.rival(i, d.tries)
	if t == nil || !p.pieces.held.Has(i) {
		delete(p.disputes.open, i)
		return
	}
	// A neighbour that has finished can open the true root. It may be lying, as may
	// a signer next door, so over a provisional piece neither holds up the tries.
	sure := p.pieces.sure.Has(i)
	l := p.idleLink(func(l *link) bool { return t.SignedBy(l.peer) || !sure && l.finished })
	if (l == nil || !sure) && p.now >= d.next {
		// Where bytes travel before they are settled, the neighbours may hold the other version.
		provisional := !p.onlySettled(i) && p.files.unverified > 0
		switch c := &p.mesh.contacts[backer]; {
		case provisional && d.tries%2 == 0:
			holds := func(l *link) bool { return l.have.Has(i) || l.finished }
			l = p.idleLink(holds)
			if l == nil && slices.ContainsFunc(p.mesh.links, holds) {
				return
			}
		case sure && (c.evasions >= maxEvasions || !p.signer.mine.Has(i)):
			// Only a conviction is at stake, and that is for the piece's readers to get.
		case p.call(backer, maxLeases):
			c.evasions++
		case !provisional:
			return
		}
		d.tries++
		d.next = p.now + min(time.Duration(d.tries)*time.Second, longestWait)
	}
	if l != nil {
		l.opening, l.opened = &wire.Open{Piece: i, Root: t.Root}, p.now
		p.send(l, l.opening)
	}
}

// idleLink returns a random suitable link with no opening outstanding.
func (p *Peer) idleLink(suitable func(*link) bool) *link {
	links := p.mesh.links
	for n, start := 0, p.rand.IntN(len(links)+1); n < len(links); n++ {
		l := links[(start+n)%len(links)]
		if l.greeted && (l.opening == nil || p.now-l.opened > noteTimeout) && suitable(l) {
			return l
		}
	}
	return nil
}

// onOpen sends the leaves under a root, if that is the version held.
func (p *Peer) onOpen(l *link, m *wire.Open) bool {
	i := m.Piece
	if i >= p.pieces.count || !p.job.Rule.Signed() {
		return false
	}
	if p.pieces.root[i] == m.Root {
		p.loadFor(l, i, func(data []byte) {
			if data != nil {
				p.send(l, &wire.Opening{Piece: i, Leaves: p.leaves(i, data)})
			}
		})
	}
	return true
}

// onOpening holds the leaves that were asked for against those of the version held.
func (p *Peer) onOpening(l *link, m *wire.Opening) bool {
	asked := l.opening
	if asked == nil || asked.Piece != m.Piece {
		return true
	}
	l.opening = nil
	i, theirRoot, theirs := m.Piece, asked.Root, m.Leaves
	if len(theirs) != p.job.Layout.Piece(i).Chunks {
		return false
	}
	if merkle.RootOf(theirs) != theirRoot {
		return true // perhaps the answer to an earlier question
	}
	p.mesh.contacts[l.peer].evasions = 0
	p.load(i, func(data []byte) {
		if ourRoot := p.pieces.root[i]; data != nil && ourRoot != theirRoot {
			p.compare(i, ourRoot, p.leaves(i, data), theirRoot, theirs)
		}
	})
	return true
}

// compare queues the check that tells two opened roots apart.
func (p *Peer) compare(i int, ourRoot dataset.Hash, ours []dataset.Hash, theirRoot dataset.Hash, theirs []dataset.Hash) {
	index := 0
	for ours[index] == theirs[index] {
		index++
	}
	chunk := p.job.Layout.Piece(i).FirstChunk + int64(index)
	decide := func(truth dataset.Hash) {
		if theirs[index] != truth {
			p.refute(i, theirRoot, theirs, chunk, truth)
		}
		if ours[index] != truth {
			p.refute(i, ourRoot, ours, chunk, truth)
		}
	}
	if p.pieces.sure.Has(i) {
		decide(ours[index])
	} else if len(p.disputes.checks) < p.job.Peers+64 {
		p.disputes.checks = append(p.disputes.checks, &check{chunk: chunk, decide: decide, parties: func() (int, int, bool) {
			a, okA := p.ledger.Backer(p.ledger.Tally(i, ourRoot), 0)
			b, okB := p.ledger.Backer(p.ledger.Tally(i, theirRoot), 0)
			return a, b, okA && okB
		}})
		p.runChecks()
	}
}
