package leave

import (
	"mete/internal/job"
	"mete/internal/order"
	"mete/internal/protocol/step"
)

// leastReach is how many partners a member has on each side, at least.
const leastReach = 16

// A ring is the roster in an order that all members derive alike. Two members are partners if they stand within reach of each other.
type ring struct {
	place []int // by member
	reach int
}

func newRing(j *job.Job) ring {
	r := ring{place: order.Shuffle(j.RingSeed(), "partners", j.Peers)}
	if j.Rule != job.Direct { // where nobody takes anything from others
		r.reach = reachOf(j.Peers, j.Faulty, j.Declaration.Risk)
	}
	return r
}

// reachOf is the least reach at which every member has a sound partner, except with the given chance.
func reachOf(members, faulty int, risk float64) int {
	chance, partners := float64(members), 0
	for ; chance > risk && partners < members-1; partners++ {
		chance *= float64(faulty-partners) / float64(members-1-partners)
	}
	return max((partners+1)/2, leastReach)
}

func (r ring) arePartners(a, b int) bool {
	apart := max(r.place[a]-r.place[b], r.place[b]-r.place[a])
	return a != b && min(apart, len(r.place)-apart) <= r.reach
}

func (r ring) partnersOf(member int) (partners []int) {
	for other := range r.place {
		if member != step.Follower && r.arePartners(member, other) {
			partners = append(partners, other)
		}
	}
	return partners
}

// Partners returns the members that one member of a job waits for, and that wait for it, in the roster's order.
func Partners(j *job.Job, member int) []int { return newRing(j).partnersOf(member) }
