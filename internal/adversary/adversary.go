// Package adversary plays all the liars of a fleet together. It runs no honest
// core: it knows the data, the reader orders and how peers behave, and says on
// the wire whatever hurts most.
//
// Like the core it has no clock, sockets or goroutines, so a seed replays it.
// Package sim drives it in virtual time, and Serve on real connections.
//
//	liar.go       the hooks that an attack sets
//	link.go       what a liar does on a link where no attack has a say
//	notes.go      signing, and handing out what is signed
//	knowledge.go  the truth, the forgeries, and where the liars stand in the orders
//	rogue.go      hostile followers, which have no key
//	sockets.go    Serve
//	loans.go      how every liar on sockets answers a call for a loan
//	raids.go      attacks below the protocol, which only Serve can stage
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
	"mete/internal/ledger"
	"mete/internal/wire"
)

// An attack sets a liar's hooks. A liar may have several; where two answer the same message, the first wins.
type attack struct {
	name, about string
	mount       func(*liar)
}

var attacks = []attack{
	{"silent", "keeps its links alive, says that everyone is alive, and leaves visitors waiting", func(*liar) {}},
	{"squat", "holds idle links to everyone, and calls again at once when dropped", squat},
	{"lull", "offers everything, so that nobody reads, and drips the same few pieces to all", lull},
	{"bury", "plants a few forgeries among junk roots on many pieces", bury},
	{"bloat", "signs batch after batch in which only one claim is new", bloat},
	{"aim", "does its part, but forges one piece with all its allies", aim},
	{"leech", "takes one copy, and gives nothing", leech},
	{"glutton", "takes the same pieces for ever, and gives nothing", glutton},

	{"flip-bit", "flips a bit of its own in some of its pieces, and signs that", flipBit},
	{"forge-all", "forges every piece that it signs or serves, as its allies do", forgeAll},
	{"collude", "forges the pieces whose first readers hold the most allies", collude},
	{"one-at-a-time", "forges pieces that take one reader more each to uncover", oneAtATime},
	{"single-victim", "shows its forgeries to one peer only", singleVictim},
	{"equivocate", "signs the truth for half of the fleet, and forgeries for the rest", equivocate},
	{"never-open", "signs forgeries, and never shows what lies under them", neverOpen},
	{"fork", "gives the two halves of the fleet different first batches, both true", fork},
	{"sleeper", "serves the truth until a peer is nearly done, and then forgeries", sleeper},
	{"accuse", "accuses honest peers of forgery, and says that the seal is wrong", accuse},

	{"wrong-bytes", "signs true hashes, and serves wrong bytes", wrongBytes},
	{"wrong-shape", "serves pieces under the wrong index, too short or too long", wrongShape},
	{"other-job", "passes off claims and farewells that were signed for another job", otherJob},
	{"alter-relay", "alters the notes that it passes on, and opens what nobody signed", alterRelay},
	{"feign-thin", "says that its links are slow, and hands out reads", feignThin},
	{"feign-ample", "says that it is far ahead with uplink to spare", feignAmple},
	{"wild-clock", "dates its pulses decades apart", wildClock},

	{"withhold", "offers and vouches for every piece, and delivers none", withhold},
	{"trickle", "does so, but delivers just often enough to be waited for", trickle},
	{"tease", "does so, but withdraws and renews each offer just before it is given up on", tease},
	{"surround", "crowds one victim with its allies, and withholds", surround},
	{"drop-relay", "offers the notes of others, and never hands them over", dropRelay},

	{"flood-messages", "sends requests, offers and complaints without end", floodMessages},
	{"flood-claims", "signs a root of its own for every piece", floodClaims},
	{"flood-links", "dials and visits, promises and hangs up, over and over", floodLinks},

	{"replay", "hands out the farewells of an earlier run of the same job, and says that it saw them signed", replay},
	{"feign-parting", "tells only some partners that it has finished, and keeps changing its story", feignParting},
	{"endorse-forgery", "endorses a false list of roots with its allies, and serves its pages and pieces", endorseForgery},
	{"two-farewells", "endorses the true list to half of the fleet, and a false one to the rest", twoFarewells},
	{"endorse-to-some", "shows its allies' farewells to half of the fleet only, and gives no page", endorseToSome},
	{"drip-pages", "hands over the list of roots just fast enough to be waited for", dripPages},
	{"alter-pages", "serves pages that are altered, misplaced, cut short or unproved", alterPages},

	{"junk-votes", "vouches for forgeries of all that a visitor does not read itself", junkVotes},
	{"dissent", "vouches truly but for one piece, reports a wrong seal, and gives no bytes", dissent},
	{"smuggle", "serves visitors forgeries that it does not vouch for", smuggle},
	{"spoon-feed", "gives each visitor one piece, so that its limit never grows", spoonFeed},
	{"pay-debts", "vouches truly to one visitor alone, to open its gate", payDebts},
	{"ration", "lets its part out in bursts that just keep the backstop from reading", ration},
	{"hog", "visits everyone, and takes all that they have for ever", hog},
	{"pester", "visits everyone, and polls for ever", pester},
}

// These stand for several attacks.
const (
	All   = "all"   // each liar mounts the attacks that go together
	Mixed = "mixed" // each liar draws two for itself
)

// Sign is no attack, but goes with one: the liars sign the truth for every piece, so that the fleet gets on.
const Sign = "sign"

var together = []string{"bury", "lull", "squat", "bloat", "glutton", "replay", "hog"}

// Names lists the attacks, but for All, Mixed, and those that need sockets or a late peer.
func Names() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

// Help describes every attack, a line each.
func Help() string {
	var text strings.Builder
	for _, a := range append(slices.Concat(attacks, patientAttacks),
		attack{name: All, about: "every liar does all of " + strings.Join(together, ", ")},
		attack{name: Mixed, about: "every liar draws two of the attacks"}) {
		fmt.Fprintf(&text, "  %-15s %s\n", a.name, a.about)
	}
	for _, a := range recipeAttacks {
		fmt.Fprintf(&text, "  %-15s %s; on sockets only\n", a.name, a.about)
	}
	for _, r := range raids {
		fmt.Fprintf(&text, "  %-15s %s; on sockets only\n", r.name, r.about)
	}
	return text.String()
}

// Check returns an error if a name is not that of an attack.
func Check(names []string) error {
	for _, name := range names {
		if name != All && name != Mixed && name != Sign && !isRaid(name) && find(name) == nil {
			return fmt.Errorf("no attack is called %q; there are:\n%s", name, Help())
		}
	}
	return nil
}

func find(name string) *attack {
	for _, a := range slices.Concat(attacks, patientAttacks, recipeAttacks) {
		if a.name == name {
			return &a
		}
	}
	return nil
}

// Config is what the adversary has and knows.
type Config struct {
	Job   *job.Job
	Piece func(int) []byte // the true bytes, which are never changed
	Liars []Liar
	// Rogues are the hostile followers, to which the liars send every follower that calls.
	Rogues []wire.Node
	// Victims, if not 0, is how many honest peers the liars call on. Each call costs an open file.
	Victims int
	// Farewells are those that honest peers signed in an earlier run of the job.
	Farewells []*wire.Farewell
	// AmongAgents has Serve hang up on a peer with another job, and not end, as agents come to a release one by one.
	AmongAgents bool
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
	Dial(liar, peer int, visit bool)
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
	rogues  []wire.Node
	byPeer  map[int]*liar
	feeders map[int]*Link            // by honest peer; see lull
	lists   map[int]*ledger.RootList // by author
	now     time.Duration
}

// New mounts the attacks.
func New(cfg Config, network Network) (*Adversary, error) {
	a := &Adversary{knowledge: learn(cfg), network: network, rogues: cfg.Rogues, byPeer: map[int]*liar{}, feeders: map[int]*Link{}, lists: map[int]*ledger.RootList{}}
	for n, spec := range cfg.Liars {
		if err := Check(spec.Attacks); err != nil {
			return nil, err
		}
		l := a.newLiar(n, spec)
		a.liars, a.byPeer[spec.Peer] = append(a.liars, l), l
	}
	for n, l := range a.liars {
		for _, name := range cfg.Liars[n].Attacks {
			l.mount(name)
		}
	}
	return a, nil
}

func (l *liar) mount(name string) {
	names := Names()
	switch {
	case l.pieces == 0 || len(l.victims) == 0 || isRaid(name):
	case name == Sign:
		l.claim(l.ranked(l.self, l.job.Peers), l.trueRoot)
	case name == All:
		for _, name := range together {
			l.mount(name)
		}
	case name == Mixed:
		for _, at := range l.rand.Perm(len(names))[:2] {
			l.mount(names[at])
		}
	default:
		find(name).mount(l)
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
