package hostile

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/merkle"
	"mete/internal/protocol"
	"mete/internal/wire"
)

// forger replaces the claims and the pieces that the core would give out.
type forger struct {
	forges []func(piece int) bool // a piece is forged if any of these says so
	alone  bool                   // its forgeries differ from those of its allies
	dupes  func(peer int) bool    // who is shown them
	candid bool                   // and the others get the truth, rather than nothing
	mute   bool                   // it signs nothing but its targets
	closed bool                   // it opens no forgery, and so serves none

	held, sure bitset.Set
	signed     bitset.Set
	// truth is the root of the bytes last seen, and forged that of their forgery.
	truth, forged map[int]dataset.Hash
	targets       map[int][]byte // forgeries made ahead of the core, and served from memory
}

func (l *liar) initForger() {
	n := l.job.Layout.Pieces()
	l.forger = forger{dupes: everyone, held: bitset.New(n), sure: bitset.New(n), signed: bitset.New(n),
		truth: map[int]dataset.Hash{}, forged: map[int]dataset.Hash{}, targets: map[int][]byte{}}
	for _, h := range l.cfg.Pieces {
		l.sure.Put(h.Index, h.Settled)
	}
	for _, record := range l.cfg.Records {
		if c := l.ownClaims(record); c != nil {
			l.notes[c.ID] = note{} // what the core signed in an earlier run never went out
		}
	}
}

func (l *liar) isForged(piece int) bool {
	return slices.ContainsFunc(l.forges, func(f func(int) bool) bool { return f(piece) })
}

// forge returns a copy of a piece with one bit flipped.
func (l *liar) forge(piece int, data []byte) []byte {
	author := -1
	if l.alone {
		author = l.cfg.Self
	}
	bit := l.shared("bit", piece, author).IntN(8 * len(data))
	data = slices.Clone(data)
	data[bit/8] ^= 1 << (bit % 8)
	return data
}

// see notes the bytes of a piece as they pass, since claims come without them.
func (l *liar) see(piece int, root dataset.Hash, data []byte, sure bool) {
	if sure {
		l.sure.Add(piece)
	}
	if data != nil && l.job.Rule.Signed() && l.truth[piece] != root {
		l.truth[piece] = root
		if l.isForged(piece) {
			l.forged[piece] = l.job.Root(piece, l.forge(piece, data))
		}
	}
}

func (l *liar) ownClaims(record []byte) *wire.Claims {
	m, _ := wire.Decode(record)
	if c, ok := m.(*wire.Claims); ok && c.Signer == l.cfg.Self {
		return c
	}
	return nil
}

// resign hides a batch that the core has signed, and signs what the liar would rather say.
func (l *liar) resign(c *wire.Claims) {
	var truths, lies, both []wire.Claim
	for _, claim := range c.Claims {
		i := claim.Piece
		truth := wire.Claim{Piece: i, Root: l.truth[i]}
		switch root, forged := l.forged[i]; {
		case l.signed.Has(i) || l.mute:
		case forged:
			lies, both = append(lies, wire.Claim{Piece: i, Root: root}), append(both, truth)
		default:
			truths = append(truths, truth)
		}
		l.signed.Add(i)
	}
	l.notes[c.ID] = note{}
	l.sign(truths, everyone)
	l.sign(lies, l.dupes)
	if l.candid {
		l.sign(both, func(peer int) bool { return !l.dupes(peer) })
	}
}

func (l *liar) sign(claims []wire.Claim, show func(peer int) bool) {
	for part := range slices.Chunk(claims, wire.MaxClaims) {
		c := l.notary.SignClaims(part)
		l.publish(c.ID, c, show)
	}
}

// serve reports whether the mask has answered a request in the core's place.
func (l *liar) serve(c *link, s protocol.Serve) bool {
	for _, hook := range l.onServe {
		if hook(c, s) {
			return true
		}
	}
	// A provisional piece may be an ally's forgery already. One that others signed is
	// worth forging only where the allies act as one, or nothing is signed.
	ours := !l.job.Rule.Signed() || !l.alone || l.signed.Has(s.Piece)
	if !l.isForged(s.Piece) || !l.sure.Has(s.Piece) || !l.dupes(c.peer) || !ours || l.closed {
		return false
	}
	l.load(s.Piece, func(data []byte) { l.sendPiece(c, s.Piece, l.forge(s.Piece, data)) })
	return true
}

func (l *liar) sendPiece(c *link, piece int, data []byte) {
	l.send(c, &wire.Piece{Index: piece, Check: wire.CheckOf(l.job.Root(piece, data)), Data: data})
}

// open answers for a forged root, and leaves true ones to the core.
func (l *liar) open(c *link, m *wire.Open) wire.Message {
	i := m.Piece
	if root, ok := l.forged[i]; !ok || root != m.Root {
		return m
	}
	if !l.closed && l.sure.Has(i) {
		l.load(i, func(data []byte) { l.send(c, &wire.Opening{Piece: i, Leaves: l.leaves(i, l.forge(i, data))}) })
	}
	return nil
}

func (l *liar) leaves(piece int, data []byte) []dataset.Hash {
	return merkle.Leaves(l.job.Layout.Piece(piece).FirstChunk, l.job.ChunkSize, data)
}

// target forges some pieces. It reads at once those that it should sign, which
// gets their forgeries out while the honest readers are still at other work.
func (l *liar) target(pieces, signing []int) {
	l.forges = append(l.forges, func(piece int) bool { return slices.Contains(pieces, piece) })
	l.onTick = append(l.onTick, func() {
		for _, piece := range signing {
			if _, already := l.reading[piece]; !already {
				l.effects = append(l.effects, protocol.Read{Piece: piece})
			}
			l.reading[piece] = true
		}
		signing = nil
	})
	l.onGreet = append(l.onGreet, func(c *link) {
		for _, piece := range pieces {
			l.offerTarget(c, piece)
		}
	})
}

func (l *liar) gotTarget(piece int, data []byte) {
	l.targets[piece] = l.forge(piece, data)
	if root, ok := l.forged[piece]; ok && !l.signed.Has(piece) {
		l.signed.Add(piece)
		l.sign([]wire.Claim{{Piece: piece, Root: root}}, l.dupes)
	}
	for _, c := range l.honestLinks() {
		l.offerTarget(c, piece)
	}
}

func (l *liar) offerTarget(c *link, piece int) {
	if l.targets[piece] != nil && l.dupes(c.peer) && !l.closed {
		l.send(c, &wire.Have{Fresh: true, Runs: []wire.Run{{From: piece, To: piece + 1}}})
	}
}

// serveTargets answers what it can of a request from memory, and returns the rest.
func (l *liar) serveTargets(c *link, m *wire.Want) *wire.Want {
	rest := &wire.Want{}
	for _, piece := range m.Pieces {
		if data := l.targets[piece]; data != nil && l.dupes(c.peer) && !l.closed {
			l.sendPiece(c, piece, data)
		} else {
			rest.Pieces = append(rest.Pieces, piece)
		}
	}
	return rest
}

// forgeSome forges one piece in so many.
func (l *liar) forgeSome(oneIn uint64) {
	salt := l.own("pieces").Uint64()
	l.forges = append(l.forges, func(piece int) bool { return (uint64(piece)+salt)*0x9e3779b97f4a7c15>>32%oneIn == 0 })
}

func flipBit(l *liar) {
	l.alone = true
	l.forgeSome(8)
}

func forgeAll(l *liar) { l.forgeSome(1) }

func collude(l *liar) { l.target(l.weakest(8)) }

func oneAtATime(l *liar) { l.target(l.ladder()) }

func singleVictim(l *liar) {
	victim := l.victim()
	l.dupes = func(peer int) bool { return peer == victim }
	pieces, signing := l.weakest(8)
	l.target(pieces, signing)
	if len(signing) > 0 {
		l.every(time.Second, func() { l.dial(victim) })
	}
}

func equivocate(l *liar) {
	l.dupes, l.candid = func(peer int) bool { return peer%2 == 1 }, true
	l.forgeSome(2)
}

func neverOpen(l *liar) {
	l.closed = true
	l.forgeSome(2)
}

func sleeper(l *liar) {
	n, turned := l.job.Layout.Pieces(), false
	l.asleep = func() bool {
		turned = turned || l.held.Count(0, n) >= n*3/4
		return !turned
	}
	l.forgeSome(4)
}

func wrongBytes(l *liar) {
	l.onServe = append(l.onServe, func(c *link, s protocol.Serve) bool {
		l.load(s.Piece, func(data []byte) {
			data = l.forge(s.Piece, data)
			if s.Piece%2 == 0 {
				l.sendPiece(c, s.Piece, data)
			} else { // as a rotten disk would
				l.send(c, &wire.Piece{Index: s.Piece, Check: s.Check, Data: data})
			}
		})
		return true
	})
}

func wrongShape(l *liar) {
	l.onServe = append(l.onServe, func(c *link, s protocol.Serve) bool {
		other := l.rand.IntN(l.job.Layout.Pieces())
		switch l.rand.IntN(8) {
		case 0:
			l.load(s.Piece, func(data []byte) { l.sendPiece(c, s.Piece, slices.Clone(data[:len(data)-1])) })
		case 1:
			l.load(s.Piece, func(data []byte) { l.sendPiece(c, s.Piece, append(slices.Clone(data), 0)) })
		case 2, 3, 4:
			l.load(s.Piece, func(data []byte) { l.sendPiece(c, other, slices.Clone(data)) })
		default:
			l.load(other, func(data []byte) { l.sendPiece(c, s.Piece, slices.Clone(data)) })
		}
		return true
	})
}

// replay has only its own key, so the other job's notes are its own. They name
// honest peers too, as a recording of those peers' notes would.
func replay(l *liar) {
	other := *l.job
	other.ID[0]++
	yesterday := &ledger.Notary{Job: &other, Key: l.cfg.Key}
	l.every(time.Second, func() {
		yesterday.Self = l.cfg.Self
		if l.rand.IntN(2) == 0 {
			yesterday.Self = l.rand.IntN(l.job.Peers)
		}
		if n := l.job.Layout.Pieces(); n > 0 && len(l.noteLog) < 256 {
			c := yesterday.SignClaims([]wire.Claim{{Piece: l.rand.IntN(n), Root: other.ID}})
			l.publish(c.ID, c, everyone)
			l.publish(ledger.NoteAbout(ledger.FarewellNote, yesterday.Self), yesterday.SignFarewell(dataset.Hash{}), everyone)
		}
	})
}

// accuse opens an honest peer's true claim, and swears that the vault says otherwise.
func accuse(l *liar) {
	if l.job.Rule == job.Seal {
		l.every(time.Second, func() {
			for _, c := range l.honestLinks() {
				l.send(c, &wire.Doubt{Piece: l.rand.IntN(max(l.job.Layout.Pieces(), 1))})
			}
		})
	}
	var batches []wire.Claims
	l.onSend = append(l.onSend, func(_ *link, m wire.Message) wire.Message {
		if want, ok := m.(*wire.WantNotes); ok && len(batches) < 16 {
			return &wire.WantNotes{Full: true, IDs: want.IDs}
		}
		return m
	})
	l.onReceive = append(l.onReceive, func(_ *link, m wire.Message) wire.Message {
		c, ok := m.(*wire.Claims)
		if ok && len(batches) < 16 && c.Signer < l.job.Peers && !l.allied.Has(c.Signer) && len(c.Claims) > 0 &&
			!slices.ContainsFunc(c.Claims, func(c wire.Claim) bool { return c.Short || c.Piece >= l.job.Layout.Pieces() }) {
			batches = append(batches, *c)
		}
		return m
	})
	l.every(protocol.TickEvery, func() {
		for _, c := range batches {
			id, i := ledger.NoteAbout(ledger.EvidenceNote, c.Signer), c.Claims[0].Piece
			if l.hidden(id) || !l.held.Has(i) || !l.sure.Has(i) {
				continue
			}
			l.notes[id] = note{}
			l.load(i, func(data []byte) {
				leaves := l.leaves(i, data)
				at := l.rand.IntN(len(leaves))
				l.publish(id, &wire.Evidence{Offence: wire.Forgery, Claims: []wire.Claims{c}, Leaf: leaves[at], Proof: merkle.Prove(leaves, at),
					Truth: l.notary.Testify(l.job.Layout.Piece(i).FirstChunk+int64(at), l.job.ID)}, everyone)
			})
		}
	})
}
