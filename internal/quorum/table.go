// Package quorum is the protocol's arithmetic: how many claims settle a piece
// (Table), what the gate lets a peer read at the most (Gate.Ceiling), and what
// it will as a rule (Cost, Floor). It knows nothing but counts, and assumes that
// each piece's readers are a uniformly random order of the fleet.
package quorum

// A Table says how many of a piece's first readers must agree before one of
// them is surely honest. It is the same on every architecture: it uses only
// correctly rounded operations, and its float64 conversions forbid fused ones.
type Table struct {
	liars int
	team  int
	quiet int
	need  []int // by prefix length, from 0; non-decreasing, at most liars+1
}

// How the risk is spent along a piece's order. What a prefix leaves unspent
// passes to the next. See journal/quorum-table.md.
const (
	upFront   = 0.6  // at once, to make the quiet night short
	keptBack  = 0.02 // evenly over the whole order, for the unluckiest pieces
	lookAhead = 1.3  // the rest evenly, up to this many times a silent night's usual prefix
)

// NewTable returns the thresholds under which the chance is at most risk that
// any prefix of any piece's order holds Need liars.
func NewTable(peers, liars, pieces int, risk float64) *Table {
	return newTable(peers, liars, risk/float64(max(pieces, 1)), teams{})
}

// teams says that an order's first readers are a team, and what the chance that they all lie costs each of the team's pieces.
type teams struct {
	size int
	cost float64
}

// TeamTable is NewTable for orders that begin with a team, which settles a root if it is unanimous.
// It takes the smallest teams that the risk allows. It has none if their members would
// read more than a peer does without teams, or if a quorum is more peers than can lie anyway.
func TeamTable(peers, liars, pieces int, risk float64) *Table {
	pieces = max(pieces, 1)
	alone, allLie := NewTable(peers, liars, pieces, risk), 1.0
	for size := 1; size <= alone.quiet && alone.quiet <= liars; size++ {
		allLie = float64(allLie*float64(liars-size+1)) / float64(peers-size+1)
		count := peers / size
		cost := float64(allLie * float64(min(count, pieces)))
		if cost <= float64(upFront*risk) && (pieces+count-1)/count <= (pieces*alone.quiet+peers-1)/peers {
			return newTable(peers, liars, risk/float64(pieces), teams{size, cost / float64(pieces)})
		}
	}
	return alone
}

// newTable spends a budget of risk on one order.
func newTable(peers, liars int, budget float64, team teams) *Table {
	// A first draft, spent evenly, shows where a silent night's pieces settle.
	draft := thresholds(peers, liars, budget, peers, team)
	usual := 1
	for usual < peers && usual*(peers-liars) < draft[usual]*peers {
		usual++
	}
	t := &Table{liars: liars, team: team.size, quiet: 1, need: thresholds(peers, liars, budget, min(peers, int(lookAhead*float64(usual))), team)}
	for t.quiet < peers && t.quiet < t.need[t.quiet] {
		t.quiet++
	}
	return t
}

// thresholds follows the exact distribution of the liars in a growing prefix,
// and cuts off its top whenever the budget released so far can pay for that.
// The mass cut off in all is the chance that some prefix reaches its threshold.
func thresholds(peers, liars int, budget float64, horizon int, team teams) []int {
	need := make([]int, peers+1)
	need[0] = 1
	chance := make([]float64, liars+1) // of so many liars, and no threshold reached
	chance[0] = 1
	low, high, spent := 0, 0, team.cost
	negligible := budget * 1e-6 / float64(peers)
	for c := 1; c <= peers; c++ {
		high = min(high+1, liars)
		left := peers - c + 1
		each := 1 / float64(left)
		for n := high; n >= low; n-- {
			ways := float64(chance[n] * float64(max(0, left-(liars-n))))
			if n > low {
				ways += float64(chance[n-1] * float64(liars-n+1))
			}
			chance[n] = float64(ways * each)
		}
		// Writing the low tail off as lost keeps the work near peers^1.5.
		for ; low < high && chance[low] < negligible; low++ {
			spent += chance[low]
		}
		released := upFront + (1-upFront-keptBack)*float64(min(c, horizon))/float64(horizon) + keptBack*float64(c)/float64(peers)
		switch {
		case c < team.size:
		case c == team.size: // which is paid for already
			chance[high], high = 0, high-1
		case high == need[c-1] && high > low && spent+chance[high] < budget*released*(1-1e-5): // with room for rounding, and for low tails yet to come
			spent += chance[high]
			chance[high], high = 0, high-1
		}
		need[c] = high + 1
	}
	return need
}

// Need is how many of the first c readers settle a root, for 1 ≤ c ≤ peers.
// It never falls as c grows and never passes liars+1. It exceeds c where the
// prefix is too short to settle anything.
func (t *Table) Need(c int) int { return t.need[c] }

// Team is the number of peers in a team, or 0 if there are no teams. The table holds only for orders that have the same.
func (t *Table) Team() int { return t.team }

// Quiet is the number of readers that settle a piece when all of them answer.
func (t *Table) Quiet() int { return t.quiet }

// Silent is the number of readers that settle a piece, as a rule, when so many of the peers stay silent.
func (t *Table) Silent(faulty int) int {
	peers, readers := len(t.need)-1, 1
	for readers < peers && readers*(peers-faulty) < t.need[readers]*peers {
		readers++
	}
	return readers
}
