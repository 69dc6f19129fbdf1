package advice

import (
	"time"

	"mete/internal/protocol/verify"
)

// Everybody waits for a job's slowest reader. So a job uses no more readers than it has work for, and those are the first
// members to begin it: the crew. A member volunteers if it finds the crew short of hands, and a piece goes to the first
// volunteer in its order. With no roster the holders of seats are the volunteers, and only so many seats are filled.
// The crew grows with the work, and long before a first night it is the whole fleet. Where claims count, it always is.
//
// A short job also cannot wait a patience for a reader that has frozen or withholds. It adds readers in rounds of about a second.
// Among many readers and importers some are always late, so for the last pieces, the tail, it waits only a few round trips.

const (
	// crewMargin is how many times more readers are wanted than would each read a whole job's share. Their loads are uneven, and must fit the credit.
	crewMargin = 3
	// The crew forms before the seal's table shows the work. So it is at least this part of the fleet, and so many members or half of all.
	crewPart, leastCrew = 8, 32
	crewLoad            = 256 << 10 // bytes for each reader, which a vault gives sooner than a late member would begin
	pageRelays          = 6         // see relaysPage
	// crewSettles is for word of the last volunteers to cross the fleet. A piece that changes hands later may be read twice.
	crewSettles = 400 * time.Millisecond

	leastRound    = time.Second     // in which a piece is read, and reaches every region
	roundRate     = 16 << 20        // bytes a second; a round lasts as long as the job's work would take at this rate
	spareShare    = 8               // a round adds more than the usual readers while they cost under this part of the work
	lastRound     = 3               // from then on it is a stall like any other
	outsidersJoin = 2               // the round in which the other members begin to read, since liars can name any crew
	usualPatience = 8 * time.Second // what the operator adds to it is always waited in full

	leastGrace  = 200 * time.Millisecond // see Grace
	manyReaders = 16                     // of fewer, none is late as a rule
	tailPart    = 4                      // the tail is this part of the work, which bounds what it costs to read it again
)

// A crew is what this peer knows of the job's size, and of those who read it.
type crew struct {
	work    int64 // bytes that this run has had to fetch, or still must
	short   bool  // that is a small part of the data
	unsure  bool  // but may not be, with the pieces whose page has yet to come
	hands   int   // the readers that it calls for, or 0 before the first survey
	seats   int   // likewise, with a guess at what the seal's table will show
	aloof   bool  // see keepsAloof
	weighed bool  // this peer has seen whether the crew needs it

	known  int           // volunteers, when last counted
	grew   time.Duration // when that last rose
	met    bool          // they are from regions that have most of the fleet
	formed time.Duration // when they became enough, or never
	firm   bool          // that was crewSettles ago
	serves bool          // this peer has no crew of its own, but has joined one and is starving; see leavesOut

	spares  int           // the readers that it adds for each piece
	round   int           // see updateRound
	waited  time.Duration // since when
	gaining time.Duration // when this peer was last reading, or had gained a quarter of what it lacked
	lacked  int64         // bytes, at that time
	bulk    time.Duration // when it last lacked more than the tail
}

// keepsAloof reports whether this peer reads its usual part whatever the job's size, and joins no crew. A crew reads on credit, which an earlier
// run may have spent. And it is a guess that rounds must put right, so it does not suit a patience that puts those far off.
func (a *Advisor) keepsAloof() bool {
	spent := !a.job.Seats && float64(a.Account.Credit()-a.Account.Spent()) < a.job.Share()
	return a.FillsSeats || a.local != nil || spent || a.Patience > 2*usualPatience
}

// measureWork comes before each survey.
func (a *Advisor) measureWork() {
	v, k := a.View, a.job.Peers
	if a.job.Rule.Signed() || a.local != nil || a.hands > 0 && !a.short {
		a.hands, a.seats = k, k
		return
	}
	var missing, unknown, undecided int
	work := a.gained()
	for i := range v.Unfinished() {
		if v.Missing(i) {
			missing, work = missing+1, work+int64(a.job.Layout.Piece(i).Size)
		} else if !v.Sure(i) {
			if undecided++; !v.Held().Has(i) && !v.Busy(i) {
				unknown++
			}
		}
		if crewMargin*missing >= v.Pieces() {
			break
		}
	}
	if work > a.work { // the readers of the new pieces have yet to have their turn
		a.work = work
		a.resetRounds()
	}
	pieces := float64(v.Pieces())
	part := max(float64(missing)/pieces, float64(work)/float64(max(a.job.Layout.Bytes(), 1)))
	a.short, a.unsure = crewMargin*part < 1, crewMargin*(part+float64(undecided)/pieces) >= 1
	// A crew that has begun to read grows only if it must, since each newcomer takes pieces over.
	hands := min(max(k/crewPart, min(leastCrew, k/2), int(crewMargin*part*float64(k))+1, int(work/crewLoad)), k)
	if a.aloof {
		hands = k
	}
	if 3*a.hands < 2*hands || !a.short {
		a.hands = hands
	}
	// The fewer files have changed, the likelier it is that they have changed little.
	doubt := float64(unknown) / pieces
	a.seats = min(max(a.hands, int(crewMargin*doubt*doubt*float64(k))), k)
}

func (a *Advisor) gained() int64 { p := a.View.Progress(); return p.FromPeers + p.FromVault }

// Short reports whether this peer has only a small part of the data to fetch.
func (a *Advisor) Short() bool { return a.short }

// Round is how many times this peer has waited in vain for the readers of a short job.
func (a *Advisor) Round() int { return a.round }

// Grace is how long a short job waits for a piece that is known to be on its way: a round trip or two, and longer if there is much to move.
func (a *Advisor) Grace() time.Duration {
	return max(leastGrace, a.lag/4, a.workTime()/tailPart)
}

// Ending reports whether a short job with many readers has half of its pieces. The rest should then be close behind.
func (a *Advisor) Ending() bool {
	return a.short && !a.unsure && a.hands >= manyReaders && 2*a.gained() >= a.work
}

func (a *Advisor) workTime() time.Duration {
	return time.Duration(float64(a.work) / roundRate * float64(time.Second))
}

// Seats is how many are worth filling. Any that the promises need are, well before a stalled node would rely on them.
func (a *Advisor) Seats() int {
	if a.hands == 0 {
		a.measureWork()
	}
	if a.stall > 0 || a.now > a.Patience/2 && a.round > 0 || a.now > a.Patience {
		return a.job.Peers
	}
	return min(a.seats<<max(a.round-outsidersJoin+1, 0), a.job.Peers)
}

// Hurried reports whether a seat should count at once. Two holders of one then cost little, since they begin with the seal's pages.
func (a *Advisor) Hurried() bool { return a.short && a.seats < a.job.Peers }

// hasCrew reports whether the reads are left to some of the members.
func (a *Advisor) hasCrew() bool { return a.short && a.hands < a.job.Peers && a.stall == 0 }

// inFormedCrew reports whether this peer is among the first, and so need not wait to see whether it is late.
func (a *Advisor) inFormedCrew() bool {
	return a.hasCrew() && a.formed != never && a.self != noSeat && a.Swarm.Volunteered(a.self)
}

// enough reports whether so many volunteers will do. Members differ a little on how many are wanted.
func (a *Advisor) enough(volunteers int) bool { return 3*volunteers >= 2*a.hands }

// updateCrew volunteers if there is need, and notes when the crew has formed.
func (a *Advisor) updateCrew() {
	if a.hands == 0 || a.job.Rule.Signed() || a.View.Complete() {
		return
	}
	a.countVolunteers()
	if !a.job.Seats && (a.started || a.Swarm.Briefed()) && !a.Swarm.Volunteered(a.self) {
		// A member with much to fetch reads its part in any case. It says so only if there is a crew that would pass it over.
		needed := !a.enough(a.known) || !a.weighed && a.known < a.hands || !a.met && !a.Swarm.VolunteersNear()
		if a.hasCrew() && needed || !a.hasCrew() && a.known > 0 && !a.aloof {
			a.Swarm.Volunteer()
			a.countVolunteers()
		}
		a.weighed = true
	}
	if !a.hasCrew() {
		_, starved := a.Swarm.Starving()
		if serves := starved >= leastRound && a.known < a.job.Peers && a.noMoreVolunteers() && a.Swarm.Volunteered(a.self); serves != a.serves {
			a.serves, a.stale = serves, true
		}
		return
	}
	formed, firm := a.formed, a.firm
	if !(a.enough(a.known) && a.met) && !a.noMoreVolunteers() {
		a.formed = never
	} else if formed == never {
		a.formed = a.now
	}
	a.firm = a.formed != never && a.now-a.formed >= max(crewSettles, a.lag)
	if a.formed != formed || a.firm != firm {
		a.stale, a.pressing = true, true
	}
}

func (a *Advisor) countVolunteers() {
	if count := a.Swarm.Volunteers(); count != a.known {
		a.known, a.grew, a.met = count, a.now, a.Swarm.VolunteersMet()
	}
}

// noMoreVolunteers reports whether most of the fleet has begun, and has seen no need to join a crew that this peer finds short.
// Members that lack less want fewer readers, and they would otherwise be waited for.
func (a *Advisor) noMoreVolunteers() bool {
	most := a.job.Peers / 2
	return !a.job.Seats && len(a.arrivals) > most && a.now-max(a.arrivals[most], a.grew) >= max(leastRound, a.lag)
}

// leavesOut reports whether this peer does not count on a member to read a piece, in a short job.
// Pages wait for no settling, as they are few and hold up all else.
func (a *Advisor) leavesOut(peer, piece int) bool {
	switch {
	case !a.hasCrew() && a.serves && a.heardOf(peer) && !a.Swarm.Volunteered(peer):
		// That member lacks less, and leaves its pieces to the volunteers. Those behind this peer in turn leave them to it.
		offered, _ := a.Swarm.Offered(piece)
		return !offered
	case !a.hasCrew():
		return a.round > 0 && !a.heardOf(peer)
	case !a.Swarm.Volunteered(a.self):
		return a.Swarm.Volunteered(peer) || !a.heardOf(peer)
	}
	return !a.Swarm.Volunteered(peer) && (a.firm || a.formed != never && a.View.Kind(piece) == verify.Page)
}

// relaysPage reports whether this peer is among the first volunteers for a page, and so sends it abroad whoever has read it.
// With one way into a region, one frozen importer would keep the whole region from starting on the data.
func (a *Advisor) relaysPage(i int) bool {
	if !a.hasCrew() || a.View.Kind(i) != verify.Page || !a.Swarm.Volunteered(a.self) {
		return false
	}
	ahead := 0
	for _, peer := range a.View.Order.Readers(i) {
		if peer == a.self || ahead == pageRelays {
			break
		} else if a.Swarm.Volunteered(peer) {
			ahead++
		}
	}
	return ahead < pageRelays
}

// roundSpares is how many of the readers that this peer counts on are presumed to have failed. It is negative if the reads are not this peer's business.
func (a *Advisor) roundSpares() int {
	switch {
	case !a.hasCrew() || a.Swarm.Volunteered(a.self):
		return a.spares
	case a.round < outsidersJoin:
		return -1
	}
	return 1<<(a.round-outsidersJoin) - 1
}

// updateRound begins the next round, once a short job has gone for a while without gaining a quarter of what it lacks.
// That takes longer the more a wrong guess would cost, so a vault that is only slow sets off no wave of reads. The first also begins a grace into the tail.
func (a *Advisor) updateRound() {
	lacks := a.work - a.gained()
	if !a.short || lacks <= 0 || a.View.Complete() {
		a.resetRounds()
		return
	}
	starving, _ := a.Swarm.Starving()
	if !a.started || a.outage || !a.readersAtWork() {
		a.waited = a.now
	}
	if len(a.Account.Reads()) > 0 || lacks > a.lacked || 4*lacks <= 3*a.lacked {
		a.gaining, a.lacked = a.now, lacks
	}
	if !a.Ending() || tailPart*lacks > a.work {
		a.bulk = a.now
	}
	cost := float64(lacks<<a.round) / float64(max(a.work, int64(a.job.Peers*a.job.ChunkSize)))
	wait := max(leastRound, a.lag, 2*a.readTime, a.workTime())
	added := max(a.Patience-usualPatience, 0)
	wait = time.Duration(float64(wait)*(1+3*min(cost*cost, 1))) + added
	stuck := a.now-a.waited >= wait && a.now-a.gaining >= wait/2
	late := a.round == 0 && a.stall == 0 && a.now-max(a.waited, a.bulk) >= max(a.Grace(), a.readTime)+added
	if starving && (stuck || late) && a.round < lastRound {
		a.round, a.waited, a.stale, a.pressing = a.round+1, a.now, true, true
		a.spares = max(2*a.spares+1, min(int(a.work/(spareShare*lacks)), 4*a.spares+3))
	}
}

func (a *Advisor) resetRounds() { a.round, a.spares, a.waited = 0, 0, a.now }

// readersAtWork reports whether enough of a short job's readers have begun, that what is lacking should be on its way.
func (a *Advisor) readersAtWork() bool {
	if a.hasCrew() {
		return a.firm
	}
	return 2*len(a.arrivals) > a.job.Peers
}

// A follower is in no crew, and waits for no rounds.

func (f *Follower) Short() bool          { return false }
func (f *Follower) Round() int           { return 0 }
func (f *Follower) Ending() bool         { return false }
func (f *Follower) Grace() time.Duration { return leastGrace }
