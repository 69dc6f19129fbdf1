package audit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A Night is a fleet and all that befalls it.
type Night struct {
	Seed              uint64
	Rule              string
	Beta, Liars       float64
	Chunks, ChunkSize int
	Patience          time.Duration
	// Lingers keeps peers serving after the fleet is done, for those that lose their disks later.
	Lingers bool
	Relayed int           // peers that can be cut off: the first so many
	Busy    time.Duration // how long the vault makes a quiet night's reads take
	Peers   []Role
	Mishaps []Mishap // of the whole fleet; they may overlap
	Week    []Turn   `json:",omitempty"` // if any, the fleet plays these nights, and its peers have no mishaps of their own

	// These are empty but in a season, whose peers have no mishaps of their own either.
	Season []Step `json:",omitempty"`
	Keep   int    `json:",omitempty"` // how many releases each agent keeps

	// These are empty but in a variant.
	Source string `json:",omitempty"` // the kind of vault
	Shape  string `json:",omitempty"` // of the tree
	Form   string `json:",omitempty"` // of the fleet
	Seats  int    `json:",omitempty"` // if it has no roster
	Parts  []int  `json:",omitempty"` // the sizes, over and over, of the hashed parts in which S3 holds each file

	silence time.Duration // for its Watchers; tests shorten it
	until   Kind          // if set, the night goes on after done until the record has such an entry
}

// A Role is one peer's part in a night.
type Role struct {
	Behaviour string   // of a liar: its attacks, with commas between
	Dead      bool     // it does not come back from its last mishap
	Capped    bool     // it has too low a --max-reads until its mishaps are over
	Slow      bool     // it has a thin downlink
	Overlaid  bool     `json:",omitempty"` // in a week, its folder is an overlay, if mounting is allowed
	Follower  bool     `json:",omitempty"` // it is not on the roster. Followers come last
	Latecomer bool     `json:",omitempty"` // a follower that starts when the rest are done, and the members have left
	Disk      string   `json:",omitempty"` // ext4 or xfs, if it is to have a device of its own
	Part      string   `json:",omitempty"` // in a season, the only folder that a follower keeps
	Mishaps   []Mishap // one after another
}

// A Mishap begins some time after the last one, or the night's start, and lasts a while.
type Mishap struct {
	Kind       string
	After, For time.Duration
	Side       []int `json:",omitempty"` // of a partition
	Saving     bool  `json:",omitempty"` // After counts from when the process first reports something saved
}

var (
	rules      = []string{"crash", "checksum", "quorum", "seal", "crash", "checksum", "quorum", "seal", "checksum", "direct"}
	behaviours = []string{"flip-bit", "forge-all", "collude", "one-at-a-time", "single-victim", "equivocate", "never-open", "sleeper",
		"wrong-bytes", "wrong-shape", "other-job", "accuse", "silent", "leech", "withhold", "trickle", "tease", "drop-relay", "alter-relay",
		"surround", "flood-claims", "squat", "lull", "bury", "bloat", "aim", "glutton", "fork", "flood-messages", "flood-links",
		"endorse-forgery", "two-farewells", "endorse-to-some", "drip-pages", "alter-pages",
		"junk-votes", "dissent", "smuggle", "spoon-feed", "pay-debts", "ration", "hog", "pester"}
	guises        = []string{"feign-thin", "feign-ample", "feign-parting", "wild-clock"}
	gentleMishaps = []string{"kill", "kill", "kill-twice", "kill-and-ask", "kill-and-ask", "stop", "pause", "pause", "full-disk"}
	diskMishaps   = []string{"old-disk", "empty-disk", "rotten-disk", "rotten-disk"}
	fleetMishaps  = []string{"partition", "partition-out", "partition-in", "vault-outage", "vault-flaky"}
)

// liar is the Fault that is noted for each peer that lies.
const liar = "liar"

// Rules lists the rules that are drawn.
func Rules() []string { return distinct(rules) }

// Faults lists the kinds of fault that are drawn, as a Verdict counts them.
func Faults() []string {
	return distinct(slices.Concat(gentleMishaps, diskMishaps, fleetMishaps, []string{"die", "never-start", "late", "long-pause", "raise-ceiling", liar}))
}

// Applies reports whether a kind of fault is drawn under a rule. The crash rule allows no liars.
func Applies(kind, rule string) bool { return kind != liar || rule != "crash" }

func distinct(list []string) []string { return slices.Compact(slices.Sorted(slices.Values(list))) }

type dice struct{ *rand.Rand }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) upTo(limit time.Duration) time.Duration { return time.Duration(d.Int64N(int64(limit))) }

// HasLongPause reports whether the night of this seed stops a peer for minutes.
func HasLongPause(seed uint64) bool { return seed%11 == 0 }

// Draw makes a night from a seed, whose last digit gives the rule. With 0 peers it draws the size too.
// Liars and peers that never return stay within the declaration, where it matters;
// passing faults need not.
func Draw(seed uint64, peers int) Night {
	d := dice{rand.New(rand.NewPCG(seed, 7))}
	n := Night{Seed: seed, Rule: rules[seed%10], Beta: pick(d, 0.25, 0.3, 0.375, 0.45), ChunkSize: pick(d, 200, 512, 1000),
		Patience: pick(d, 0, time.Second, 2*time.Second, 8*time.Second), Lingers: !d.oneIn(4), Busy: 8 * time.Second}
	if peers == 0 {
		peers = pick(d, 4, 7, 9, 12, 16, 20, 32)
		n.Chunks, n.Relayed = peers*(20+d.IntN(40)), peers
	} else {
		n.Chunks, n.ChunkSize, n.Relayed, n.Beta = 4*peers, 200, max(peers/10, 1), 0.375
		n.Patience, n.Busy = 8*time.Second, 20*time.Second
	}
	switch n.Rule {
	case "crash":
		n.Beta = pick(d, n.Beta, n.Beta, 0.6)
	case "direct":
		n.Beta = pick(d, 0.5, 0.7)
		n.Liars = n.Beta
	default:
		n.Liars = pick(d, n.Beta, n.Beta, 0.15)
	}
	n.cast(d, peers)
	for range 1 + d.IntN(4) {
		side := d.Perm(n.Relayed)[:1+d.IntN(n.Relayed)]
		n.Mishaps = append(n.Mishaps, Mishap{Kind: pick(d, fleetMishaps...), After: d.upTo(n.Busy * 3 / 2), For: d.upTo(15 * time.Second), Side: side})
	}
	for i := range n.Peers {
		if role := &n.Peers[i]; role.Behaviour != "" && d.oneIn(4) {
			role.Behaviour += "," + pick(d, guises...)
		} else if n.Rule == "direct" && role.Behaviour == "" && role.Mishaps == nil && d.oneIn(3) {
			// Liars use up β there, but nobody needs anybody, so more may die.
			role.Dead, role.Mishaps = true, []Mishap{{Kind: pick(d, "die", "never-start"), After: d.upTo(n.Busy)}}
		}
	}
	return n
}

func (n *Night) cast(d dice, peers int) {
	faulty, liars := int(n.Beta*float64(peers)), int(n.Liars*float64(peers))
	liars = pick(d, liars, liars, d.IntN(liars+1))
	dead := pick(d, faulty-liars, d.IntN(faulty-liars+1))
	plot, kinds := pick(d, behaviours...), gentleMishaps
	if n.Lingers {
		kinds = slices.Concat(gentleMishaps, diskMishaps)
	}
	together := d.oneIn(2)
	n.Peers = make([]Role, peers)
	for rank, peer := range d.Perm(peers) {
		role := &n.Peers[peer]
		switch {
		case rank < liars && together:
			role.Behaviour = plot
		case rank < liars:
			role.Behaviour = pick(d, behaviours...) + "," + pick(d, behaviours...)
		case rank < liars+dead:
			role.Dead, role.Mishaps = true, []Mishap{{Kind: pick(d, "die", "die", "never-start"), After: d.upTo(n.Busy)}}
		case rank == peers-1 && HasLongPause(n.Seed):
			role.Mishaps = []Mishap{{Kind: "long-pause", After: d.upTo(n.Busy / 2), For: 2*time.Minute + d.upTo(20*time.Second)}}
		case d.oneIn(10):
			role.Capped = true
			role.Mishaps = []Mishap{{Kind: "kill", After: d.upTo(n.Busy / 2)}, {Kind: "raise-ceiling", After: n.Busy + d.upTo(n.Busy)}}
		case d.oneIn(2):
			if d.oneIn(4) {
				role.Mishaps = []Mishap{{Kind: "late", For: d.upTo(3 * n.Busy)}}
			}
			for range 1 + d.IntN(3) {
				role.Mishaps = append(role.Mishaps, Mishap{Kind: pick(d, kinds...), After: d.upTo(n.Busy), For: d.upTo(6 * time.Second)})
			}
		default:
			role.Slow = d.oneIn(4)
		}
	}
}

func (n Night) String() string {
	kind := "seed"
	if n.Week != nil {
		kind = "week"
	} else if n.Season != nil {
		kind = "season"
	}
	if n.Shape != "" {
		kind = fmt.Sprintf("variant (%s, %s, %s) %s", n.Form, cmp.Or(n.kindOfUpload(), n.Source), n.Shape, kind)
	}
	return fmt.Sprintf("%s %d: %d peers, %s rule, beta %g, patience %v", kind, n.Seed, len(n.Peers), n.Rule, n.Beta, n.Patience)
}
