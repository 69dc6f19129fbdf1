package explore

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/order"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/verify"
	"mete/internal/sim"
	"mete/internal/testsize"
	"mete/internal/wire"
)

// A twist adds moves to a search, or changes its job. All together would be too many states.
type twist string

const (
	slow         twist = "slow"          // reads, writes and hashes end at any later time, in any order
	credit       twist = "credit"        // which otherwise has all been spent
	restart      twist = "restart"       // each peer may be killed, once, at any moment
	powerCut     twist = "power-cut"     // or that, and lose all its records
	rot          twist = "rot"           // or lose a piece
	flip         twist = "flip"          // or have a read spoilt. Under the crash rule the file then has a sum
	garbled      twist = "garbled"       // any read may be spoilt, and so any vouch wrong. The file has a sum, and only Complete is judged
	signed       twist = "signed"        // claims, openings and false accusations, besides vouches
	twoForgeries twist = "two-forgeries" // of each piece
	twoFiles     twist = "two-files"     // of one piece each. Only the first has a checksum
	wrongHash    twist = "wrong-hash"    // the seal or the checksum is not the data's
	risky        twist = "risky"         // a prefix of the order may settle a piece, with fewer votes than there are liars
	teams        twist = "teams"         // likewise, and that prefix is a team. There are two, and one peer is left over
)

// A fleet is one line of the table below.
type fleet struct {
	rule                  job.Rule
	peers, faulty, pieces int
	twists                []twist
	castings              int // how many are searched under -tags full, unless -castings asks for more. Otherwise at most four are
}

const all = 1 << 30

func (f fleet) has(t twist) bool { return slices.Contains(f.twists, t) }

func (f fleet) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%s,%d-of-%d,%d-pieces,%s", f.rule, f.faulty, f.peers, f.pieces,
		strings.ReplaceAll(strings.Trim(fmt.Sprint(f.twists), "[]"), " ", ",")), ",")
}

func with(twists ...twist) []twist { return twists }

var fleets = []fleet{
	{job.Crash, 3, 1, 4, nil, all},
	{job.Crash, 4, 2, 2, nil, all},
	{job.Crash, 4, 1, 3, nil, 40},
	{job.Crash, 5, 2, 3, nil, 40},
	{job.Crash, 3, 1, 2, with(slow, restart), all},
	{job.Crash, 3, 1, 2, with(rot, credit), all},
	{job.Crash, 3, 1, 2, with(flip, credit), all},
	{job.Crash, 3, 1, 2, with(flip, rot), all},
	{job.Crash, 4, 1, 2, with(flip), 10},
	{job.Crash, 3, 1, 2, with(wrongHash, restart), all},
	{job.Crash, 3, 1, 2, with(garbled, credit, rot), 1},
	{job.Crash, 3, 1, 2, with(slow, flip, restart, rot), 0},

	{job.Seal, 3, 1, 2, nil, all},
	{job.Seal, 4, 1, 2, nil, 10},
	{job.Seal, 5, 2, 2, nil, 2},
	{job.Seal, 3, 1, 2, with(restart), all},
	{job.Seal, 3, 1, 1, with(slow, rot, restart), all},
	{job.Seal, 3, 1, 2, with(flip, credit), all},
	{job.Seal, 3, 1, 2, with(wrongHash), all},
	{job.Seal, 3, 1, 2, with(wrongHash, powerCut, credit), 1},
	{job.Seal, 4, 1, 2, with(wrongHash, restart), 1},
	{job.Seal, 3, 1, 2, with(slow, rot, restart, credit), 0},

	{job.Quorum, 3, 1, 2, with(twoForgeries), all},
	{job.Quorum, 4, 1, 2, nil, 2},
	{job.Quorum, 5, 2, 1, with(twoForgeries), 3},
	{job.Quorum, 5, 2, 1, with(risky), all},
	{job.Quorum, 5, 2, 2, with(teams), 1},
	{job.Quorum, 3, 1, 2, with(restart), 2},
	{job.Quorum, 3, 1, 1, with(slow, rot, credit), all},
	{job.Quorum, 3, 1, 1, with(powerCut), all},
	{job.Quorum, 3, 1, 1, with(signed), 1},
	{job.Quorum, 3, 1, 1, with(garbled, credit, rot), 1},
	{job.Quorum, 3, 1, 1, with(signed, twoForgeries), 0},
	{job.Quorum, 3, 1, 3, nil, 0},
	{job.Quorum, 7, 3, 1, with(risky), 0},

	{job.Checksum, 3, 1, 2, nil, 2},
	{job.Checksum, 4, 1, 1, with(twoForgeries), all},
	{job.Checksum, 5, 2, 1, nil, 3},
	{job.Checksum, 3, 1, 2, with(twoFiles), 2},
	{job.Checksum, 3, 1, 1, with(powerCut, credit), all},
	{job.Checksum, 3, 1, 1, with(slow, credit), all},
	{job.Checksum, 3, 1, 2, with(credit), 1}, // passes are reads on credit, in any order
	{job.Checksum, 3, 1, 2, with(credit, rot), 0},
	{job.Checksum, 3, 1, 1, with(credit, signed), 0},
	{job.Checksum, 3, 1, 1, with(restart, rot), all},
	{job.Checksum, 3, 1, 1, with(wrongHash, restart), all},
	{job.Checksum, 3, 1, 1, with(garbled, credit, rot), 1},
	{job.Checksum, 2, 0, 2, with(garbled, credit), 1},
	{job.Checksum, 3, 1, 1, with(slow, restart, rot), 0},
	{job.Checksum, 3, 1, 1, with(signed), 0},
	{job.Checksum, 4, 1, 2, nil, 0},
	{job.Checksum, 4, 1, 2, with(twoFiles), 0},
	{job.Checksum, 3, 1, 2, with(wrongHash), 0},
}

// A night is a fleet with its parts cast: who reads what in which order, and who is faulty.
type night struct {
	fleet
	*Stage
	orders            [][]int // by piece
	honest, faultySet []int
	misfit            int // the piece that the seal has wrong, or -1
	samples           int
}

func (n *night) liars() int {
	if n.rule == job.Crash {
		return 0
	}
	return len(n.faultySet)
}

func (f fleet) config() sim.Config {
	c := Config(f.rule, f.peers, f.faulty, f.pieces)
	c.WrongHash = f.has(wrongHash)
	if f.has(garbled) || f.rule == job.Crash && (f.has(flip) || c.WrongHash) {
		c.Files[0].Checksum = true
	}
	if f.has(twoFiles) {
		c.Files = []sim.File{{Size: int64(c.ChunkSize), Checksum: true}, {Size: int64(c.ChunkSize)}}
	}
	if f.has(risky) {
		c.Declaration.Risk = 0.3
	}
	if f.has(teams) {
		c.Declaration.Risk = 0.35
	}
	return c
}

// nights returns every casting, but for the peers' numbers: each set of orders that package
// order can deal, with each set of up to f faulty peers. Those with the most faulty come first.
func (f fleet) nights() (nights []*night) {
	stage, byOrders := NewStage(f.config()), map[string]bool{}
	pieces := stage.Job.Layout.Pieces()
	if f.has(teams) && stage.Job.QuorumTable().Team() != f.peers/2 {
		panic("the job has other teams than were asked for")
	}
	// Names are tried until they have long brought nothing new, or there are more orders than could be searched.
	for name, fruitful := 0, 50; name < min(20*fruitful, 5000); name++ {
		id := dataset.Hash{byte(name), byte(name >> 8), byte(name >> 16)}
		orders, shape := ordersOf(stage.Renamed(id).Job.ReaderOrders(), pieces)
		if byOrders[shape] {
			continue
		}
		byOrders[shape], fruitful = true, max(fruitful, name)
		for set := range uint(1) << f.peers {
			if bits.OnesCount(set) > f.faulty {
				continue
			}
			if n := f.cast(stage.Renamed(id), orders, set); !n.unlucky() {
				nights = append(nights, n)
			}
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(nights), func(a, b int) { nights[a], nights[b] = nights[b], nights[a] })
	slices.SortStableFunc(nights, func(a, b *night) int { return len(a.honest) - len(b.honest) })
	return nights
}

// ordersOf also spells the orders with each peer named by its rank on the first piece.
func ordersOf(o *order.Order, pieces int) (orders [][]int, shape string) {
	orders = make([][]int, pieces)
	for i := range orders {
		for _, peer := range o.Readers(i) {
			orders[i] = append(orders[i], peer)
			shape += fmt.Sprint(slices.Index(orders[0], peer))
		}
	}
	return orders, shape
}

func (f fleet) cast(stage *Stage, orders [][]int, faulty uint) *night {
	n := &night{fleet: f, Stage: stage, orders: orders, misfit: -1, samples: verify.SampleSize(stage.Job)}
	for peer := range f.peers {
		if faulty>>peer&1 == 1 {
			n.faultySet = append(n.faultySet, peer)
		} else {
			n.honest = append(n.honest, peer)
		}
	}
	if f.rule == job.Seal { // its table is one piece, the last
		for i := range f.pieces {
			if dataset.Hash(n.Copy(f.pieces, True).Data()[32*i:]) != n.Root(i, True) {
				n.misfit = i
			}
		}
	}
	return n
}

// unlucky reports whether the liars fill a quorum, which is the chance that the declared risk allows.
func (n *night) unlucky() bool {
	table := n.Job.QuorumTable()
	for _, readers := range n.orders {
		liars := 0
		for rank, peer := range readers {
			if slices.Contains(n.faultySet, peer) {
				liars++
			}
			if n.rule.Signed() && liars >= table.Need(rank+1) {
				return true
			}
		}
	}
	return false
}

// small reports whether the fleet is searched in every run of the tests.
func (f fleet) small() bool { return f.peers*f.pieces <= 4 }

// each searches as many of a fleet's nights as this run has time for.
func (f fleet) each(t *testing.T, search func(*night) (states int)) {
	if t.Parallel(); testsize.Race {
		t.Skip("it would take long, and each peer of a search has one goroutine")
	}
	if *castings == 0 && !f.small() {
		testsize.OnlyFull(t)
	}
	if max(f.castings, *castings) == 0 {
		t.Skip("it takes minutes; ask for it with -castings")
	}
	nights, states, began := f.nights(), 0, time.Now()
	some := nights[:min(max(min(f.castings, testsize.Pick(4, all)), *castings), len(nights))]
	for _, n := range some {
		states += search(n)
	}
	t.Logf("%d of %d castings, %d states, %v", len(some), len(nights), states, time.Since(began).Round(time.Millisecond))
}

func TestSmallFleets(t *testing.T) {
	t.Parallel()
	for _, f := range fleets {
		t.Run(f.String(), func(t *testing.T) { f.each(t, func(n *night) int { return n.search(t) }) })
	}
}

// A face is all that a visitor can learn of a host.
type face struct {
	held   [maxPieces]wire.Holding
	misfit bool
}

func (p *peer) face() (f face) {
	for i := range p.State.Held().All() {
		f.held[i] = p.State.Holding(i)
	}
	_, f.misfit = p.State.Misfit()
	return f
}

// A rest is a state that a peer does not leave by itself, while the honest have nothing for it and the faulty are gone.
// Whatever else the faulty did would be a move, or would change only the pace.
type rest struct {
	path path
	face int // in its seat's list
	done bool
	deaf [][]bool // by honest seat and face: such a host changes nothing either
}

// A seat is one honest peer of a night, with all that it can come to.
type seat struct {
	search[*peer]
	self  int
	rests []*rest
	faces []face
	hosts []*Peer // one with each face
}

// search does steps 1 to 3 for a night, and returns the number of states.
func (n *night) search(t *testing.T) (states int) {
	var seats []*seat
	for _, self := range n.honest {
		s := &seat{self: self, search: search[*peer]{t: t, moves: n.moves(self), start: func() *peer { return n.newPeer(self) },
			name: fmt.Sprintf("peer %d, where %v are faulty and the orders are %v", self, n.faultySet, n.orders)}}
		seats = append(seats, s)
	}
	var searches sync.WaitGroup
	for _, s := range seats {
		searches.Go(func() { t.Run(fmt.Sprint("peer-", s.self), func(t *testing.T) { s.explore(t, n) }) })
	}
	if searches.Wait(); t.Failed() {
		t.FailNow()
	}
	for _, s := range seats {
		states += len(s.paths)
	}
	if n.has(garbled) {
		return states
	}
	empty := n.emptyHosts()
	for _, s := range seats {
		s.listen(seats, empty)
	}
	if rests := standstill(seats, nil); rests != nil {
		for at, r := range rests {
			t.Errorf("a standstill (done: %t): %s", r.done, seats[at].tell(r.path))
		}
		t.FailNow()
	}
	return states
}

// emptyHosts returns each honest peer as it starts.
func (n *night) emptyHosts() []*Peer {
	empty := make([]*Peer, n.peers)
	for _, self := range n.honest {
		empty[self] = n.newPeer(self).Peer
	}
	return empty
}

// explore does the steps that need no other seat, so that all seats can do them at once.
func (s *seat) explore(t *testing.T, n *night) {
	whole := s.t
	defer func() { s.t = whole }()
	s.t = t
	if s.run(); !n.has(garbled) {
		s.findRests(n.emptyHosts())
	}
}

func (s *seat) findRests(empty []*Peer) {
	for _, at := range s.paths {
		p := s.replay(at)
		if len(p.Tasks) > 0 || s.changes(p, at, empty, 12) {
			continue
		}
		if !slices.Contains(s.faces, p.face()) {
			s.faces, s.hosts = append(s.faces, p.face()), append(s.hosts, p.Peer)
		}
		s.rests = append(s.rests, &rest{path: at, face: slices.Index(s.faces, p.face()), done: p.State.Concluded()})
	}
}

// changes starts a peer's clock, and reports whether its backstop changes anything within so many periods.
func (s *seat) changes(p *peer, at path, hosts []*Peer, periods int) bool {
	before := p.key()
	p.Visit(hosts) // a second try begins its visits at once
	for period := 1; period <= periods; period++ {
		p.Tick(10 * time.Second)
		p.Visit(hosts)
		if why := p.broken(); why != "" {
			s.t.Fatalf("%s: %s\n\tthe clock runs", why, s.tell(at))
		}
		if (period%3 == 0 || period == periods) && p.key() != before {
			return true
		}
	}
	return false
}

// listen tries each rest against each face that another seat can rest with.
func (s *seat) listen(seats []*seat, empty []*Peer) {
	kinds := map[string]bool{}
	s.rests = slices.DeleteFunc(s.rests, func(r *rest) bool {
		r.deaf = make([][]bool, len(seats))
		for at, other := range seats {
			hosts := slices.Clone(empty)
			for _, hosts[other.self] = range other.hosts {
				r.deaf[at] = append(r.deaf[at], other == s || !s.changes(s.replay(r.path), r.path, hosts, 2))
			}
		}
		kind := fmt.Sprint(r.face, r.done, r.deaf)
		known := kinds[kind]
		kinds[kind] = true
		return known
	})
}

// standstill extends some seats' rests to all, so that none can help another and one is not done. It returns nil if it cannot.
func standstill(seats []*seat, rests []*rest) []*rest {
	at := len(rests)
	if at == len(seats) {
		if slices.ContainsFunc(rests, func(r *rest) bool { return !r.done }) {
			return rests
		}
		return nil
	}
	for _, r := range seats[at].rests {
		fits := true
		for other, o := range rests {
			fits = fits && r.deaf[other][o.face] && o.deaf[at][r.face]
		}
		if !fits {
			continue
		}
		if found := standstill(seats, append(rests, r)); found != nil {
			return found
		}
	}
	return nil
}
