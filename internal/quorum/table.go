// Package quorum is the protocol's arithmetic: how many claims settle a piece
// (Table), what the gate lets a peer read at the most (Gate.Ceiling), and what
// it will as a rule (Cost, Floor). It knows nothing but counts, and assumes that
// each piece's or lane's readers are a uniformly random order of the fleet.
package quorum

// A Table says how many of a piece's first readers must agree before one of
// them is surely honest. It is the same on every architecture: it uses only
// correctly rounded operations, and its float64 conversions forbid fused ones.
type Table struct {
	liars int
	lanes int
	team  int
	quiet int
	need  []int // by prefix length, from 0; non-decreasing, at most liars+1
}

// How the risk is spent along an order. What a prefix leaves unspent
// passes to the next. See journal/quorum-table.md.
const (
	onTeams   = 0.8  // at the most, on teams that are all liars. The rest is for the lanes:
	upFront   = 0.6  // at once, to make the quiet night short; half of this where teams have done that
	keptBack  = 0.02 // evenly over the whole order, for the unluckiest lanes
	lookAhead = 1.3  // the rest evenly, up to this many times a silent night's usual prefix
)

// NewTable returns the thresholds under which the chance is at most risk that
// any prefix of any of so many orders holds Need liars.
func NewTable(peers, liars, orders int, risk float64) *Table {
	return newTable(peers, liars, 1, risk/float64(max(orders, 1)))
}

// TeamTable is NewTable for a lane for each peer, but with teams if that asks no more of the busiest
// reader on a quiet night. All lanes of a team begin with the same peers, so that prefix is paid for only once.
//
// Where a quorum is more peers than can lie, whoever they are, there is no risk for lanes to save. The table then has none.
func TeamTable(peers, liars int, risk float64) *Table {
	alone := NewTable(peers, liars, peers, risk)
	allLie := float64(liars) / float64(peers)
	for team := 2; team <= liars && peers/team >= 2 && peers <= peers/team*alone.quiet; team++ {
		allLie = float64(allLie*float64(liars-team+1)) / float64(peers-team+1)
		if spent := float64(allLie * float64(peers/team)); spent <= onTeams*risk {
			return newTable(peers, liars, team, (risk-spent)/float64(peers/team*team))
		}
	}
	if alone.quiet > liars {
		alone.lanes = 0
	}
	return alone
}

// newTable spends a budget on each order, and nothing on its team.
func newTable(peers, liars, team int, budget float64) *Table {
	t := &Table{liars: liars, lanes: peers / team * team, team: team, quiet: 1}
	// A first draft, spent evenly, shows where a silent night's lanes settle.
	t.need = thresholds(peers, liars, team, budget, peers)
	t.need = thresholds(peers, liars, team, budget, min(peers, int(lookAhead*float64(t.Silent(liars)))))
	for t.quiet < peers && t.quiet < t.need[t.quiet] {
		t.quiet++
	}
	return t
}

// thresholds follows the exact distribution of the liars in a growing prefix,
// and cuts off its top whenever the budget released so far can pay for that.
// The mass cut off in all is the chance that some prefix reaches its threshold.
func thresholds(peers, liars, team int, budget float64, horizon int) []int {
	atOnce := upFront
	if team > 1 {
		atOnce /= 2
	}
	need := make([]int, peers+1)
	need[0] = 1
	chance := make([]float64, liars+1) // of so many liars, and no threshold reached
	chance[0] = 1
	low, high, spent := 0, 0, 0.0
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
		released := atOnce + (1-atOnce-keptBack)*float64(min(c, horizon))/float64(horizon) + keptBack*float64(c)/float64(peers)
		switch {
		case c < team || high != need[c-1] || high == low:
		case c == team && team > 1:
			chance[high], high = 0, high-1
		case spent+chance[high] < budget*released*(1-1e-5): // that leaves room for rounding, and for low tails yet to come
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

// Lanes is how many there are, or 0 if each piece may as well keep to an order of its own, which spreads the work best.
func (t *Table) Lanes() int { return t.lanes }

// Team is the number of peers in a team, all of whom together settle a root. It is 1 if there are no teams.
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
