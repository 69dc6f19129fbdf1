package explore

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"mete/internal/job"
	"mete/internal/merkle"
	"mete/internal/protocol/budget"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A peer is the subject of step 1: a real one, and what the search has seen it do.
type peer struct {
	*Peer
	night *night
	seen  seen
	why   string
	reads func(i int) // judges a Read by the move that caused it; nil if that was no proposal
}

type seen struct {
	read               [maxPieces]int // how often each piece has been, since the disk last lost it
	onCredit, exposing int            // pieces read at a shut gate, and for disputes or reports
	chunks             int
	mishap             bool // it has had its one
}

const maxPieces = 4

func (n *night) newPeer(self int) *peer {
	p := &peer{Peer: n.NewPeer(self), night: n}
	p.Slow, p.Watch = n.has(slow), p.watch
	p.Config.Verify = func(ed25519.PublicKey, []byte, []byte) bool { return true } // no move forges a signature
	if !n.has(credit) {
		p.Config.Reads = 1000 // or credit would cover so small a job, and the gate would not matter
	}
	p.Start()
	return p
}

func (p *peer) key() key {
	p.Budget.Review()
	var records [][]byte
	if p.night.has(restart) && !p.seen.mishap {
		records = p.Config.Records
	}
	return keyOf(p.State, p.Budget, &p.Machine, &p.seen, &records)
}

func (p *peer) blame(format string, args ...any) { p.why = fmt.Sprintf(format, args...) }

// watch holds each effect against the promises.
func (p *peer) watch(effect step.Effect) {
	n := p.night
	if _, complete := effect.(step.Complete); n.has(garbled) && !complete {
		return
	}
	switch e := effect.(type) {
	case step.Store:
		if p.VersionOf(e.Index, e.Root) != True && p.Job.Rule != job.Checksum && !n.has(flip) {
			p.blame("wrong bytes are stored as piece %d", e.Index)
		}
	case step.Drop:
		if p.Disk[e.Piece] == (Slot{Version: True, Saved: true}) {
			p.blame("piece %d was saved, and is lost", e.Piece)
		}
	case step.Complete:
		if n.has(wrongHash) || slices.ContainsFunc(p.Disk, func(s Slot) bool { return s != Slot{Version: True, Saved: true} }) {
			p.blame("wrong bytes are called complete: %v", p.Disk)
		}
	case step.Fail:
		if !n.has(wrongHash) || !e.Stay {
			p.blame("it fails for no reason: %v", e.Err)
		}
	case step.Read:
		p.watchRead(e.Piece)
	case step.ReadChunk:
		if p.seen.chunks++; p.seen.chunks > n.samples+n.liars() {
			p.blame("it overspends on single chunks")
		}
	}
}

func (p *peer) watchRead(i int) {
	suspect := p.night.has(wrongHash) || p.night.has(flip) // then a piece may have a second read
	if p.seen.read[i]++; p.seen.read[i] > 2 || (p.seen.read[i] > 1 || p.Disk[i].Saved) && !suspect {
		p.blame("piece %d is paid for twice", i)
	}
	if p.reads != nil {
		p.reads(i)
	} else if p.Now == 0 && slices.Contains(p.State.Reported(), i) { // the backstop reads the first report at once
		p.exposes(i)
	} else if p.Now == 0 && !suspect {
		p.blame("it overspends: nobody proposed piece %d", i)
	}
}

// broken adds what must hold of each state. The others count on all of it.
func (p *peer) broken() string {
	n := p.night
	if n.has(garbled) {
		return p.why
	}
	for i, slot := range p.Disk {
		switch {
		case slot.Saved && slot.Version != True && !n.has(flip):
			p.blame("wrong bytes are saved as piece %d", i)
		case p.vouches(i) && slot.Version != True:
			p.blame("it vouches for wrong bytes as piece %d", i)
		case slot.Saved && p.Budget.Reading(i) && !n.has(wrongHash) && !n.has(flip):
			p.blame("piece %d is saved, and is paid for twice", i)
		}
	}
	for _, honest := range n.honest {
		if p.State.Ledger.Exposed(honest) {
			p.blame("honest peer %d is framed", honest)
		}
	}
	if i, ok := p.State.Misfit(); ok && i != n.misfit {
		p.blame("it finds piece %d contradicted, though it is sound", i)
	}
	return p.why
}

// vouches reports whether the peer gives a word on a piece that some other could act on.
func (p *peer) vouches(i int) bool {
	h := p.State.Holding(i)
	return h.Sure && (p.Job.Rule.Signed() || p.Job.Rule == job.Crash)
}

// gateOpen is the widest that the gate may be, going by the search's own view of the disk.
// The tests of package budget say exactly which votes pay a debt; here any may.
func (p *peer) gateOpen(piece int) bool {
	inPass := p.State.InPass(piece)
	return (p.Disk[piece].Version == None || !inPass) && p.opens(piece, false) || inPass && p.opens(piece, true)
}

func (p *peer) opens(piece int, inPass bool) bool {
	n, v := p.night, p.State
	byVotes := inPass || p.Job.ByQuorum(p.Job.Layout.Piece(piece).File)
	open, debtors, orders := 1, map[int]bool{}, n.orders
	if byVotes {
		orders = n.lanes
	}
	for ; open < n.peers; open++ {
		for i, slot := range p.Disk {
			lacking := slot.Version == None || inPass && !slot.Saved
			writing := slices.ContainsFunc(p.Tasks, func(t Task) bool { return t.Kind == Store && t.N == i })
			reader := orders[i][open-1]
			if lacking && !writing && v.Kind(i) == v.Kind(piece) && reader != v.Self && !(byVotes && v.Ledger.VoteOf(i, reader) != nil) {
				debtors[reader] = true
			}
		}
		if len(debtors) > n.faulty {
			break
		}
	}
	if byVotes {
		open = max(open*5/4, v.Ledger.Table.Quiet())
	}
	return slices.Index(orders[piece], v.Self) < open
}

// moves lists all that can happen to a peer.
func (n *night) moves(self int) (moves []move[*peer]) {
	add := func(do func(*peer) bool, format string, args ...any) {
		moves = append(moves, move[*peer]{fmt.Sprintf(format, args...), func(p *peer) bool {
			could := do(p)
			if could && !p.Slow {
				p.Tick(0)
			}
			return could
		}})
	}
	always := func(do func(*peer), format string, args ...any) {
		add(func(p *peer) bool { do(p); return true }, format, args...)
	}
	always(func(p *peer) { p.Tick(0) }, "tick")
	always(func(p *peer) { p.Do(func() { p.State.ReadBack() }) }, "read back")
	for at := range 2*len(n.orders) + 1 {
		add(func(p *peer) bool { return p.finish(at) }, "task %d is answered", at)
	}
	for i := range n.orders {
		always(func(p *peer) { p.read(i) }, "read piece %d", i)
		always(func(p *peer) { p.expose(i) }, "read piece %d to expose somebody", i)
		for _, v := range n.versions() {
			always(func(p *peer) { p.Offer(i, v) }, "%v bytes come for piece %d", v, i)
		}
		if n.has(rot) {
			add(func(p *peer) bool { return p.rot(i) }, "piece %d rots", i)
		}
		if n.has(flip) {
			add(func(p *peer) bool { return p.flip(i) }, "read piece %d, which is spoilt on its way", i)
		}
		if n.has(signed) {
			always(func(p *peer) { p.Do(func() { p.State.Sign([]int{i}) }) }, "sign piece %d", i)
		}
		for other := range n.peers {
			if other != self {
				n.words(other, i, add)
			}
		}
	}
	if n.has(garbled) {
		always(func(p *peer) { p.Flips = 1 }, "the next read will be spoilt")
	}
	if n.has(restart) {
		add((*peer).restart, "restart")
	}
	if n.has(powerCut) {
		add((*peer).cutPower, "the power is cut")
	}
	return moves
}

// versions are the bytes that may come for a piece. Honest peers pass forgeries on, so it does not matter from whom.
func (n *night) versions() []Version {
	switch {
	case n.has(twoForgeries) && n.liars() > 0:
		return []Version{True, Forged, Other}
	case n.liars() > 0 || n.has(flip) || n.has(garbled):
		return []Version{True, Forged}
	}
	return []Version{True}
}

// words adds what another member may say about a piece. An honest one says only what is true.
func (n *night) words(other, i int, add func(func(*peer) bool, string, ...any)) {
	lies, versions := n.rule != job.Crash && !slices.Contains(n.honest, other), []Version{True}
	if lies || n.has(garbled) {
		versions = n.versions()
	}
	if n.rule == job.Seal && (lies || i == n.misfit) {
		add(func(p *peer) bool { p.Do(func() { p.State.Report(other, i) }); return true }, "peer %d reports piece %d", other, i)
	}
	for _, v := range versions {
		add(func(p *peer) bool { p.Vouch(other, i, v); return true }, "peer %d vouches for %v piece %d", other, v, i)
		if !n.has(signed) {
			continue
		}
		batch := func(seq int) *wire.Claims {
			return &wire.Claims{Signer: other, Seq: seq, Claims: []wire.Claim{{Piece: i, Root: n.Root(i, v)}}}
		}
		add(func(p *peer) bool {
			if t := p.State.Ledger.ClaimBy(i, other); t != nil && t.Root == n.Root(i, v) {
				return false // to say the same again would only use up its quota
			}
			p.Note(batch(p.State.Ledger.Batches(other)))
			return true
		}, "peer %d signs %v piece %d", other, v, i)
		leaves := merkle.Leaves(int64(i), n.Job.ChunkSize, n.Copy(i, v).Data())
		add(func(p *peer) bool {
			p.Show(i, v, batch(0))
			return true
		}, "peer %d shows %v piece %d, as signed", other, v, i)
		for _, accuser := range n.faultySet {
			slander := &wire.Evidence{Offence: wire.Forgery, Claims: []wire.Claims{*batch(0)}, Leaf: leaves[0],
				Truth: wire.Testimony{Witness: accuser, Chunk: int64(i)}}
			add(func(p *peer) bool { return !lies && p.Note(slander) }, "peer %d accuses %d over piece %d", accuser, other, i)
		}
	}
}

func (p *peer) read(i int) {
	p.Budget.Review()
	open := p.State.Readable(i) && p.gateOpen(i)
	p.reads = func(int) {
		if p.reads = nil; open {
			return
		}
		if p.seen.onCredit++; !p.night.has(credit) || int64(p.seen.onCredit) > budget.CreditOf(p.Job) {
			p.blame("it overspends: piece %d is read at a shut gate", i)
		}
	}
	p.Read(i)
	p.reads = nil
}

func (p *peer) expose(i int) {
	p.reads = p.exposes
	p.Expose(i)
	p.reads = nil
}

func (p *peer) exposes(i int) {
	if p.reads = nil; i == p.night.misfit {
		return
	}
	if p.seen.exposing++; p.seen.exposing > p.night.liars() {
		p.blame("it overspends: a liar is the cause of two reads")
	}
}

func (p *peer) finish(at int) bool {
	if at >= len(p.Tasks) {
		return false
	}
	p.Finish(p.Tasks[at])
	return true
}

// mishap reports whether the peer may have one now. It has at most one, or nothing could be promised.
func (p *peer) mishap() (may bool) {
	may, p.seen.mishap = !p.seen.mishap, true
	return may
}

func (p *peer) rot(i int) bool {
	if !p.State.Held().Has(i) || !p.mishap() {
		return false
	}
	p.seen.read[i], p.seen.exposing = 0, 0
	p.Rot(i)
	return true
}

// flip spoils a first read. A second read that is spoilt too ends the job, by design.
func (p *peer) flip(i int) bool {
	if p.State.Retrying(i) || p.seen.read[i] > 0 || !p.mishap() {
		return false
	}
	p.Flips = 1
	p.read(i)
	p.Flips = 0
	return true
}

func (p *peer) cutPower() bool {
	if !p.seen.mishap {
		p.Config.Records, p.seen.exposing = nil, 0
	}
	return p.restart()
}

func (p *peer) restart() bool {
	if !p.mishap() {
		return false
	}
	for i, slot := range p.Disk {
		if !slot.Saved || p.night.has(wrongHash) || p.night.has(flip) {
			p.seen.read[i] = 0
		}
	}
	p.seen.chunks = 0
	for _, t := range p.Tasks {
		if t.Kind == Read || t.Kind == Store {
			p.seen.exposing = 0 // it may have died before it learnt anything
		}
	}
	p.Start()
	return true
}
