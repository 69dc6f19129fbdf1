// Package adversary plays all the liars of a fleet together. It runs no honest
// core: it knows the data, the reader orders and how peers behave, and says on
// the wire whatever hurts most.
//
// Like the core it has no clock, sockets or goroutines, so a seed replays it.
// Package sim drives it in virtual time, and Serve on real connections.
//
//	liar.go       what every liar does, and the hooks that an attack sets
//	knowledge.go  the truth, the forgeries, and where the liars stand in the orders
//	sockets.go    Serve
//
// Each of the other files is an attack, or a few of a kind.
package adversary

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// An attack sets a liar's hooks. A liar may have several; where two answer the same message, the first wins.
type attack struct {
	name, about string
	mount       func(*liar)
}

var attacks = []attack{
	{"squat", "holds idle links to everyone, and calls again at once when dropped", squat},
	{"lull", "offers everything, so that nobody reads, and drips the same few pieces to all", lull},
	{"bury", "plants a few forgeries among junk roots on many pieces", bury},
	{"bloat", "signs batch after batch in which only one claim is new", bloat},
	{"aim", "does its part, but forges one piece with all its allies", aim},
	{"leech", "takes one copy, and gives nothing", leech},
	{"glutton", "takes the same pieces for ever, and gives nothing", glutton},
	{"replay", "hands out the farewells of an earlier run of the same job", replay},
}

// These stand for several attacks.
const (
	All   = "all"   // each liar mounts the attacks that go together
	Mixed = "mixed" // each liar draws two for itself
)

var together = []string{"bury", "lull", "squat", "bloat", "glutton", "replay"}

// Names lists the attacks, but for All and Mixed.
func Names() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

// Help describes every attack, a line each.
func Help() string {
	var text strings.Builder
	for _, a := range append(slices.Clone(attacks),
		attack{name: All, about: "every liar does all of " + strings.Join(together, ", ")},
		attack{name: Mixed, about: "every liar draws two of the attacks"}) {
		fmt.Fprintf(&text, "  %-12s %s\n", a.name, a.about)
	}
	return text.String()
}

// Check returns an error if a name is not that of an attack.
func Check(names []string) error {
	for _, name := range names {
		if name != All && name != Mixed && !slices.Contains(Names(), name) {
			return fmt.Errorf("no attack is called %q; there are:\n%s", name, Help())
		}
	}
	return nil
}

// Config is what the adversary has and knows.
type Config struct {
	Job   *job.Job
	Piece func(int) []byte // the true bytes, which are never changed
	Liars []Liar
	// Victims, if not 0, is how many honest peers the liars call on. Each call costs an open file.
	Victims int
	// Farewells are those that honest peers signed in an earlier run of the job.
	Farewells []*wire.Farewell
}

// A Liar is a member whose key the adversary holds.
type Liar struct {
	Peer    int
	Key     ed25519.PrivateKey
	Attacks []string
}

// A Network connects liars to peers. No method of it, or of a Conn, may call the adversary back before it returns.
type Network interface {
	// Dial leads to Up or DialFailed.
	Dial(liar, peer int)
}

// A Conn is a liar's end of a connection.
type Conn interface {
	Send(wire.Message)
	Close()
}

// An Adversary is all the liars. It is not safe for concurrent use.
type Adversary struct {
	knowledge
	network Network
	liars   []*liar
	byPeer  map[int]*liar
	feeders map[int]*Link // by honest peer; see lull
	now     time.Duration
}

// New mounts the attacks.
func New(cfg Config, network Network) (*Adversary, error) {
	a := &Adversary{knowledge: learn(cfg), network: network, byPeer: map[int]*liar{}, feeders: map[int]*Link{}}
	for n, spec := range cfg.Liars {
		if err := Check(spec.Attacks); err != nil {
			return nil, err
		}
		l := a.newLiar(n, spec)
		a.liars, a.byPeer[spec.Peer] = append(a.liars, l), l
		for _, name := range spec.Attacks {
			l.mount(name)
		}
	}
	return a, nil
}

func (l *liar) mount(name string) {
	names := Names()
	switch {
	case l.pieces == 0: // there is nothing to lie about
	case name == All:
		for _, name := range together {
			l.mount(name)
		}
	case name == Mixed:
		for _, at := range l.rand.Perm(len(names))[:2] {
			l.mount(names[at])
		}
	default:
		attacks[slices.Index(names, name)].mount(l)
	}
}

// TickEvery is how often the adversary wants a Tick.
const TickEvery = 100 * time.Millisecond

// Tick lets time pass.
func (a *Adversary) Tick(now time.Duration) {
	a.now = now
	for _, l := range a.liars {
		l.tick()
	}
}

// Up takes a new connection between a liar and a peer.
func (a *Adversary) Up(liar, peer int, dialed bool, conn Conn) *Link {
	return a.byPeer[liar].up(peer, dialed, conn)
}

// DialFailed answers a Dial that led to no connection.
func (a *Adversary) DialFailed(liar, peer int) { delete(a.byPeer[liar].calls, peer) }
