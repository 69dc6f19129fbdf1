package protocol

import (
	"math/bits"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// pulls chooses which piece to ask of which neighbour.
type pulls struct {
	// wanted pieces would be accepted, and are not on their way. See refresh.
	wanted bitset.Set
	asked  []uint8 // per piece, the requests that have not been given up on

	fresh    bitset.Set // this peer exports them
	imported bitset.Set // it brought them into its region

	// missed counts how long a piece has been offered abroad but not nearby;
	// overdue pieces have waited long enough to be fetched from there.
	missed  []uint8
	overdue bitset.Set
	salt    uint64 // so that each peer waits a different time for each

	arrived    int           // bytes from all sources since the last tick
	rate, peak float64       // bytes a second; the peak fades over a minute
	urgency    float64       // see measureUrgency
	quickest   time.Duration // the least latency of any link

	near    []bitset.Set // scratch for pick
	classes [4][]int
}

func (p *Peer) initPulls() {
	n := p.pieces.count
	p.pulls = pulls{wanted: bitset.New(n), asked: make([]uint8, n), fresh: bitset.New(n), imported: bitset.New(n),
		missed: make([]uint8, n), overdue: bitset.New(n), salt: p.rand.Uint64(), urgency: 1}
}

func (p *Peer) onHave(l *link, m *wire.Have) bool {
	for _, r := range m.Runs {
		if r.To > p.pieces.count {
			return false
		}
		l.have.AddRange(r.From, r.To)
		if m.Fresh {
			l.fresh.AddRange(r.From, r.To)
			if i := r.From; l.thin && l.distance != far && len(m.Runs) == 1 && r.To == i+1 && p.pieces.held.Has(i) {
				p.carry(l, i)
			}
		} else {
			l.fresh.RemoveRange(r.From, r.To)
		}
	}
	if l.flow.dry {
		p.pull(l)
	}
	return true
}

func (p *Peer) onLost(l *link, i int) bool {
	if i >= p.pieces.count {
		return false
	}
	had := l.have.Has(i) || l.barred.Has(i)
	l.have.Remove(i)
	l.fresh.Remove(i)
	l.barred.Remove(i)
	if r, ok := l.flow.take(i); ok {
		l.flow.excused++
		p.release(l, r)
		p.refusal(l)
	}
	if had && p.pieces.held.Has(i) {
		p.queueOffer(l, i)
	}
	return true
}

// refusal counts an offer that came to nothing. A few are to be expected, but
// the next offer is not relied on, or a liar could withdraw and renew one for ever.
func (p *Peer) refusal(l *link) {
	c := &p.mesh.contacts[l.peer]
	c.owed = max(c.owed, 1)
	if l.flow.refused++; l.flow.refused > 8 {
		p.strike(l)
	}
}

// unbar gives offers of another version a new chance, since claims move on.
func (p *Peer) unbar(l *link) {
	for w, word := range l.barred {
		l.have[w] |= word
	}
	clear(l.barred)
	l.flow.refused = 0
}

// pull fills a link's window.
func (p *Peer) pull(l *link) {
	f, size := &l.flow, p.job.Layout.PieceSize()
	if p.pieces.heldCount == p.pieces.count || l.closed || p.muted(l) || p.claimsFirst() {
		f.dry = true
		return
	}
	window := p.bearable(f.window(p.queued()*(p.pulls.urgency+p.favour(l)), p.uplink.backlog))
	room := window - f.inFlight
	if room < max(size, min(window/4, 64<<10)) { // so that small pieces are asked for several at a time
		return
	}
	count := min(room/size, maxRequests-len(f.requests), wire.MaxWant)
	if count <= 0 {
		return
	}
	picks := p.pick(l, count)
	if f.dry = len(picks) < count; f.dry {
		picks = p.rescue(l, p.hedge(l, picks, count), count)
	}
	if len(picks) == 0 {
		return
	}
	if f.inFlight == 0 {
		f.moved = p.now
	}
	for _, i := range picks {
		r := request{piece: i, size: p.job.Layout.Piece(i).Size, at: p.now}
		f.requests = append(f.requests, r)
		f.inFlight += r.size
		p.pulls.asked[i]++
		p.pulls.wanted.Remove(i)
	}
	p.send(l, &wire.Want{Pieces: picks})
	p.tell(l)
}

// pick returns up to count wanted pieces that l offers: fresh ones first, then
// those that the fewest other neighbours offer.
func (p *Peer) pick(l *link, count int) []int {
	s := &p.pulls
	s.near = s.near[:0]
	for _, other := range p.mesh.links {
		if other.peer != l.peer && other.distance <= max(l.distance-1, sameZone) && p.reliable(other) && !other.thin {
			s.near = append(s.near, other.have)
		}
	}
	// With a checksum to compute, go through the file in waves; otherwise anywhere.
	words, waves := len(s.wanted), 1
	if p.files.unverified > 0 {
		waves = max(min(hashWindows, p.pieces.count/(2*p.job.Peers)), 1)
	}
	var picks []int
	if waves > 1 {
		picks = p.pickAmong(l, 0, words, picks, count, 1)
	}
	for wave := 0; wave < waves && len(picks) < count; wave++ {
		picks = p.pickAmong(l, words*wave/waves, words*(wave+1)/waves, picks, count, len(s.classes))
	}
	return picks
}

// pickAmong adds to picks from some words of the sets, and from the best few classes.
func (p *Peer) pickAmong(l *link, from, to int, picks []int, count, classes int) []int {
	s := &p.pulls
	for c := range s.classes {
		s.classes[c] = s.classes[c][:0]
	}
	start, turn := p.rand.IntN(to-from+1), p.rand.IntN(64)
	for n := range to - from {
		w := from + start + n
		if w >= to {
			w -= to - from
		}
		offered := l.have[w] & s.wanted[w]
		if l.thin && p.hints.starved < 2*time.Second {
			offered &= l.fresh[w]
		}
		if offered == 0 {
			continue
		}
		var once, twice uint64
		for _, have := range s.near {
			once, twice = once|have[w], twice|once&have[w]
		}
		switch l.distance { // near beats far
		case sameRegion:
			offered &^= once
		case far:
			if p.uplink.thin { // its exporters will find another importer
				offered &= s.overdue[w]
			}
			offered &= (l.fresh[w] | s.overdue[w]) &^ once
		}
		sole := offered &^ once
		for c, word := range [...]uint64{sole & l.fresh[w], sole &^ l.fresh[w], offered & once &^ twice, offered & twice} {
			// Rotated, or every peer would favour the same end of each word.
			for word = bits.RotateLeft64(word, -turn); word != 0 && len(s.classes[c]) < count; word &= word - 1 {
				s.classes[c] = append(s.classes[c], w<<6+(bits.TrailingZeros64(word)+turn)&63)
			}
		}
	}
	for _, class := range s.classes[:classes] {
		for _, i := range class[:min(len(class), count-len(picks))] {
			picks = append(picks, i)
			s.wanted.Remove(i)
		}
	}
	return picks
}

// hedge asks an idle link for pieces that slower ones are sitting on.
func (p *Peer) hedge(l *link, picks []int, count int) []int {
	if l.distance == far || l.thin {
		return picks
	}
	for _, other := range p.mesh.links {
		for _, r := range other.flow.requests {
			i := r.piece
			if other == l || len(picks) == count || p.now-r.at < max(p.allowing(hedgeAfter), 2*l.flow.latency)*time.Duration(max(p.pulls.asked[i], 1)) {
				break
			}
			asked := slices.Contains(picks, i) || slices.ContainsFunc(l.flow.requests, func(r request) bool { return r.piece == i })
			if !r.abandoned && !asked && l.have.Has(i) && !p.pieces.held.Has(i) && !p.pieces.busy.Has(i) {
				picks = append(picks, i)
			}
		}
	}
	return picks
}

func (p *Peer) onPiece(l *link, m *wire.Piece, root dataset.Hash) bool {
	i, f := m.Index, &l.flow
	r, ok := f.take(i)
	if !ok {
		f.excused-- // a Lost may have overtaken it
		return f.excused >= 0
	}
	p.release(l, r)
	intact := wire.CheckOf(root) == m.Check
	if len(m.Data) != r.size || intact && p.onlySettled(i) && p.pieces.sure.Has(i) && root != p.pieces.root[i] {
		return false
	}
	f.moved = p.now
	if !intact {
		p.send(l, &wire.Bad{Piece: i})
		p.bar(l, i)
		return true
	}
	if f.latency == 0 {
		f.latency = p.now - r.at
	}
	f.latency += (p.now - r.at - f.latency) / 4
	f.arrived += r.size
	p.take(l, i, root, m.Data)
	p.pull(l)
	return true
}

// take stores a neighbour's copy of a piece, if it is needed and acceptable.
func (p *Peer) take(l *link, i int, root dataset.Hash, data []byte) {
	s := &p.pieces
	if s.held.Has(i) || s.busy.Has(i) || s.beingStored(i) || !p.mayPull(i) {
		return
	}
	ok, settled := p.acceptable(i, root)
	if !ok || !p.passesSamples(i, root, data) {
		p.bar(l, i)
		return
	}
	if l.distance == far {
		p.pulls.imported.Add(i)
	} else if l.thin && l.fresh.Has(i) {
		p.carry(l, i)
	}
	c := &p.mesh.contacts[l.peer]
	c.owed = max(c.owed-1, 0)
	l.flow.recent += len(data)
	p.pulls.arrived += len(data)
	p.store(i, root, settled, data)
}

func (p *Peer) bar(l *link, i int) {
	l.have.Remove(i)
	l.barred.Add(i)
	p.refusal(l)
}

// onItsWay reports whether a piece can be expected from a neighbour. A desperate
// peer expects nothing more, but of a link so new that it has not had its chance.
func (p *Peer) onItsWay(i int) bool {
	return slices.ContainsFunc(p.mesh.links, func(l *link) bool {
		return l.have.Has(i) && p.reliable(l) && (!p.desperate() || p.now-l.born < 2*settleIn)
	})
}

// starving reports whether this peer is short of something that its neighbours
// are not bringing at a reasonable pace.
func (p *Peer) starving() bool {
	s := &p.pieces
	switch {
	case p.complete:
		// It may still owe claims to peers that come later.
		return p.job.Rule.Signed() && p.signer.enough.Count(0, s.count) < s.count
	case p.floodedWithClaims() || len(s.awaited) > maxLoads || p.gate.lacking.Count(0, s.count) == 0:
		return false
	}
	feeding := slices.ContainsFunc(p.mesh.links, func(l *link) bool { return !l.flow.dry && l.flow.inFlight > 0 && p.reliable(l) })
	return !feeding || p.pulls.rate <= p.pulls.peak/8
}

// widen asks a neighbour abroad, once, to offer all that it holds.
func (p *Peer) widen(l *link) {
	if !l.flow.widened {
		l.flow.widened = true
		p.send(l, &wire.Widen{})
	}
}

// ageFarOffers is the fallback for imports that don't come. The longer a piece
// is offered abroad but not nearby, the more of the region's peers fetch it, so
// usually one or two do.
func (p *Peer) ageFarOffers() {
	s, m := &p.pulls, &p.mesh
	alone := m.small || !slices.ContainsFunc(m.links, func(l *link) bool { return l.distance != far })
	if p.complete || p.job.Rule == job.Direct || !(p.hints.starved >= time.Second || alone && p.now > settleIn) {
		return
	}
	abroad, nearby := bitset.New(p.pieces.count), bitset.New(p.pieces.count)
	for _, l := range m.links {
		into := nearby
		if l.distance == far {
			if into = abroad; l.greeted {
				p.widen(l)
			}
		} else if !p.reliable(l) {
			continue
		}
		for w, word := range l.have {
			into[w] |= word
		}
	}
	for w := range abroad {
		for i := range bitset.Members(w, abroad[w]&s.wanted[w]&^nearby[w]&^s.overdue[w]) {
			s.missed[i]++
			draw := (uint64(i) + s.salt) * 0x9e3779b97f4a7c15 >> 32 % uint64(len(m.region))
			if s.missed[i] >= farPatience && draw < 1<<(s.missed[i]-farPatience) {
				s.overdue.Add(i)
			}
		}
	}
}
