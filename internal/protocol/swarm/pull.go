package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// pulls chooses which piece to ask of which neighbour.
type pulls struct {
	asked   []uint8    // per piece, the requests that are not doubted
	awaited bitset.Set // those that have any, or have just been picked

	unlocked bool // a piece that was on offer has become worth asking for, as by a claim

	fresh    bitset.Set // this peer exports them
	onward   bitset.Set // it exports them within its region: the fresh ones, and those from other regions
	imported bitset.Set // it brought them into its site

	// missed counts how long a piece has been offered abroad but not nearby;
	// overdue pieces have waited long enough to be fetched from there.
	missed  []uint8
	overdue bitset.Set
	salt    uint64 // so that each peer waits a different time for each

	// Where peers may lie, an offer that is not kept stops hiding those from further away; see doubtOffers.
	broken bitset.Set
	doubt  int // half-seconds of hunger with offers nearby, less those without

	fed, bestFed float64       // bytes a second from neighbours: a burst from the vault is no measure of them
	sparing      float64       // the part of fed that recipes kept off the wire, which bestFed leaves out
	urgency      float64       // see measureUrgency
	echo         time.Duration // Echo, as of the last tick
	quickest     time.Duration // the least latency of any link

	near, weak []bitset.Set // scratch for pick
	classes    [4][]int
}

func (s *Swarm) initPulls() {
	n := s.view.Pieces()
	s.pulls = pulls{awaited: bitset.New(n), asked: make([]uint8, n), fresh: bitset.New(n), onward: bitset.New(n), imported: bitset.New(n),
		missed: make([]uint8, n), overdue: bitset.New(n), broken: bitset.New(n), salt: s.rand.Uint64(), urgency: 1}
}

func (s *Swarm) onHave(l *link, m *wire.Have) bool {
	for _, r := range m.Runs {
		if r.To > s.view.Pieces() {
			return false
		}
		l.have.AddRange(r.From, r.To)
		s.noteWarm(l, r)
		if m.Fresh {
			l.fresh.AddRange(r.From, r.To)
		} else {
			l.fresh.RemoveRange(r.From, r.To)
		}
		if i := r.From; m.Carry && len(m.Runs) == 1 {
			if l.toCarry.Add(i); s.offered.Has(i) {
				s.carry(l, i)
			}
		}
	}
	if len(l.offers.entrusted) > 0 {
		s.entrust()
	}
	if l.stream.dry || l.stream.inFlight == 0 {
		s.pull(l)
	}
	return true
}

func (s *Swarm) onLost(l *link, i int) bool {
	if i >= s.view.Pieces() {
		return false
	}
	had := l.have.Has(i) || l.barred.Has(i)
	l.have.Remove(i)
	l.fresh.Remove(i)
	l.barred.Remove(i)
	if r, ok := l.stream.take(i); ok {
		l.stream.excused++
		s.release(l, r)
		s.refusal(l)
	}
	if had && s.offered.Has(i) {
		s.queueOffer(l, i)
	}
	return true
}

// refusal counts an offer that came to nothing. A few are to be expected, but
// the next offer is not relied on, or a liar could withdraw and renew one for ever.
func (s *Swarm) refusal(l *link) {
	c := &s.contacts[l.peer]
	c.owed = max(c.owed, 1)
	if l.stream.refused++; l.stream.refused > 8 {
		s.strike(l)
	}
}

// unbar gives offers of another version a new chance, since claims move on.
func (s *Swarm) unbar(l *link) {
	for w, word := range l.barred {
		l.have[w] |= word
	}
	clear(l.barred)
	l.stream.refused = 0
}

// pull fills a link's window.
func (s *Swarm) pull(l *link) {
	f, size := &l.stream, s.job.Layout.PieceSize()
	if s.view.Complete() || l.closed || s.muted(l) || s.shuns(l) || f.doubted() {
		f.dry = true
		return
	}
	if s.roams(l) {
		s.widen(l)
	}
	window := s.flow.Window(s.path(l), s.pulls.urgency, len(s.links))
	if s.relay.on && s.advice.Awaiting() && s.view.Writing() > diskQueue && !l.remote() { // the disk is left to the reads
		return
	}
	if size > wire.LongPiece {
		if change := window - f.granted; max(change, -change) > window/16 {
			f.granted = window
			s.out.Emit(step.Window{Link: l.id, Bytes: window})
		}
		window += size + f.partial // the next is asked for when the rest would not fill the window
	}
	if l.remote() { // each lane stands idle for a round trip, unless its next piece has been asked for
		window += f.lanes * size
	} else if f.lanes > 0 {
		window = max(window, (f.lanes+1)*size)
	}
	room := window + s.flow.Ahead(f.spared) - f.inFlight
	if room < max(size, min(window/4, 64<<10)) { // so that small pieces are asked for several at a time
		return
	}
	count := min(room/size, cmp.Or(s.contacts[l.peer].allowed, maxRequests)-len(f.requests), wire.MaxWant)
	if count <= 0 {
		return
	}
	if most := s.flow.MostPulls(); most >= 0 && s.count(func(other *link) bool {
		return other != l && other.stream.inFlight > 0 && s.now-other.stream.moved < briskBeat
	}) >= most {
		return
	}
	picks := s.pick(l, count)
	if f.dry = len(picks) < count; f.dry {
		picks = s.hedge(l, picks, count)
	}
	if len(picks) == 0 {
		return
	}
	if f.inFlight == 0 {
		f.moved = s.now
	}
	for _, i := range picks {
		r := request{piece: i, size: s.job.Layout.Piece(i).Size, at: s.now}
		f.requests = append(f.requests, r)
		f.inFlight += r.size
		s.pulls.asked[i]++
		s.pulls.awaited.Add(i)
	}
	s.send(l, &wire.Want{Pieces: picks})
	s.tell(l)
	if size > wire.LongPiece && !f.dry {
		s.pull(l) // they may have been small files, which leave room
	}
}

// onPart counts the bytes of a long piece as they come. A neighbour that never ends it gains one piece's worth.
func (s *Swarm) onPart(l *link, fraction float64) {
	f := &l.stream
	if len(f.requests) == 0 {
		return
	}
	if more := int(fraction*float64(f.requests[0].size)) - f.partial; more > 0 {
		f.partial, f.Pending = f.partial+more, f.Pending+more
		l.came += int64(max(more-f.spared, 0))
		s.flow.Pulled(more, f.spared)
		if !f.dry {
			s.pull(l)
		}
	}
}

func (s *Swarm) onPiece(l *link, m *wire.Piece, c step.Copy, spared int) bool {
	i, f := m.Index, &l.stream
	rest := max(len(m.Data)-f.partial, 0)
	f.partial = 0
	r, ok := f.take(i)
	if !ok {
		f.excused-- // a Lost may have overtaken it
		return f.excused >= 0
	}
	s.release(l, r)
	if len(m.Data) != r.size || c.Intact() && s.forged(l, i, c.Root()) {
		return false
	}
	f.moved = s.now
	if !c.Intact() {
		s.send(l, &wire.Bad{Piece: i})
		s.bar(l, i)
		return true
	}
	if f.latency == 0 || f.spared-spared > r.size/2 { // recipes say nothing of how long raw pieces take
		f.latency = s.now - r.at
	}
	f.latency += (s.now - r.at - f.latency) / 4
	f.Pending += rest
	l.came += int64(max(rest-spared, 0))
	f.spared += (spared - f.spared) / 4
	s.flow.Spared.Pending += spared
	if s.take(l, c) {
		s.flow.Pulled(rest, spared)
	}
	s.pull(l)
	return true
}

// take hands in a neighbour's copy of a piece, if it is still wanted and has some standing.
func (s *Swarm) take(l *link, piece step.Copy) bool {
	i, size := piece.Piece(), len(piece.Data())
	if !s.view.Wanted().Has(i) || !s.advice.Pullable().Has(i) {
		return false
	}
	if !s.advice.Credible(i, piece.Root()) || !s.store.Offer(piece) {
		s.bar(l, i)
		return false
	}
	if l.distance == place.OtherRegion {
		s.pulls.onward.Add(i)
	}
	if l.remote() {
		s.pulls.imported.Add(i)
	}
	c := &s.contacts[l.peer]
	if c.owed = max(c.owed-1, 0); c.allowed > 0 {
		c.allowed = min(c.allowed+1, maxRequests)
	}
	c.given += int64(size)
	l.stream.recent += size
	return true
}

func (s *Swarm) bar(l *link, i int) {
	l.have.Remove(i)
	l.barred.Add(i)
	s.refusal(l)
}

// wanted is one word of the set of pieces that are to be asked for.
func (s *Swarm) wanted(w int) uint64 {
	return s.view.Wanted()[w] & s.advice.Pullable()[w] &^ s.pulls.awaited[w]
}

// widen asks a neighbour abroad, once, to offer all that it holds.
func (s *Swarm) widen(l *link) {
	if !l.stream.widened {
		l.stream.widened = true
		s.send(l, &wire.Widen{})
	}
}

// ageFarOffers is the fallback for imports that don't come. The longer a piece
// is offered abroad but not nearby, the more of the site's peers fetch it, so
// usually one or two do.
func (s *Swarm) ageFarOffers() {
	alone := s.small || !slices.ContainsFunc(s.links, func(l *link) bool { return !l.remote() })
	hungry := s.starved >= s.Wary(time.Second) || s.dripFed()
	if s.view.Complete() || s.job.Rule == job.Direct || !(hungry || slices.ContainsFunc(s.links, s.leadsAbroad) || s.runningOut() || alone && s.now > settleIn) {
		s.doubtOffers(nil, false)
		return
	}
	abroad, nearby := bitset.New(s.view.Pieces()), bitset.New(s.view.Pieces())
	for _, l := range s.links {
		into := nearby
		if !s.heeds(l) {
			continue
		} else if l.remote() {
			if into = abroad; l.greeted {
				s.widen(l)
			}
		} else if !s.reliable(l) || s.lags(l) {
			continue
		}
		for w, word := range l.have {
			into[w] |= word
		}
	}
	s.doubtOffers(nearby, hungry)
	for w := range abroad {
		for i := range bitset.Members(w, abroad[w]&s.wanted(w)&^nearby[w]&^s.pulls.overdue[w]) {
			s.pulls.missed[i]++
			if s.pulls.missed[i] >= farPatience && s.drawFor(i) < 1<<(s.pulls.missed[i]-farPatience) {
				s.pulls.overdue.Add(i)
			}
		}
	}
}

// drawFor is this peer's place in its site's queue to fetch a piece from abroad.
func (s *Swarm) drawFor(i int) uint64 {
	return (uint64(i) + s.pulls.salt) * 0x9e3779b97f4a7c15 >> 32 % uint64(s.siteSize())
}

// doubtOffers lets a finished neighbour further away be asked for what near ones offer, once this peer has gone hungry
// beside those offers for some seconds. Or one liar that offers everything, and drips, would hide every such link.
func (s *Swarm) doubtOffers(nearby bitset.Set, hungry bool) {
	p, waiting := &s.pulls, false
	for w := range nearby {
		waiting = waiting || nearby[w]&s.wanted(w) != 0
	}
	if !hungry || !waiting || !s.outrun() {
		p.doubt = max(p.doubt-1, 0)
	} else if p.doubt++; p.doubt == nearPatience {
		p.doubt = 0
		for w := range nearby {
			p.broken[w] |= nearby[w] & s.view.Wanted()[w]
		}
	}
}

// outrun reports whether peers may lie, and a neighbour outside this rack says that it is done.
func (s *Swarm) outrun() bool {
	return s.job.Declaration.Byzantine && slices.ContainsFunc(s.links, func(l *link) bool { return l.finished && l.distance != place.SameRack && s.heeds(l) })
}

// dripFed stands in for hunger where a drip is the best that this peer has known: it has
// been outrun, has minutes to go, and no link that it is waiting on answers promptly.
func (s *Swarm) dripFed() bool {
	prompt := func(l *link) bool { return l.stream.inFlight > 0 && l.stream.lag(s.now) < s.Allowing(dripLag) }
	return s.outrun() && s.farToGo() && !slices.ContainsFunc(s.links, prompt)
}

// farToGo reports whether the rest would take minutes at the present rate.
func (s *Swarm) farToGo() bool {
	return float64(s.job.Layout.Bytes()-s.view.Progress().HeldBytes) > s.flow.In.Rate*dripLeft.Seconds()
}
