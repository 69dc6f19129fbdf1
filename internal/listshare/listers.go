package listshare

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/resolve"
)

const (
	// groupSize is how many members share one lister, or one set of them where several must agree.
	groupSize = 64
	// spares is how many nodes may stand in for listers that are away.
	spares = 15
	// mostVotes is the most listers that a node asks to agree. Beyond it the calls would cost more than they save.
	mostVotes = 64
)

// A Fleet is the nodes that this one may take a listing from.
type Fleet struct {
	roster  *fleet.Roster
	id      *fleet.Identity
	network mesh.Network
	region  string
	marker  string
	// votes is how many members must give the same listing. It is one more than may lie, so one of them is honest.
	votes int
}

// FleetOf returns nil if a node must list for itself: it is alone, or nothing bounds the number of liars.
func FleetOf(peer node.Config, terms resolve.Terms) *Fleet {
	id, err := peer.Identity()
	votes := votesFor(terms, len(peer.Roster.Peers))
	if err != nil || votes == 0 || len(peer.Roster.Peers) == 1 && !id.AdmitsOthers() {
		return nil
	}
	return &Fleet{roster: peer.Roster, id: id, network: peer.Network, region: peer.Place.Region, marker: terms.Marker, votes: votes}
}

// votesFor returns how many of a roster's members must give the same listing, or 0 if no number of them will do.
func votesFor(terms resolve.Terms, members int) int {
	switch d := terms.Declaration; {
	case terms.FaultsUnsaid || terms.Rule == job.Direct:
		return 0
	case !d.Byzantine:
		return 1
	case d.Beta < 0.5 && d.MostLiars(members) < min(mostVotes, members):
		return d.MostLiars(members) + 1
	}
	return 0
}

// Listers returns how many nodes make a listing if all start together and none fails. It returns 0 if each lists for itself.
func Listers(l resolve.Listing, terms resolve.Terms, members, followers int) int {
	votes := votesFor(terms, members)
	if votes == 0 || !l.Portable || len(l.Pages)+l.Heads <= smallTree {
		return 0
	}
	sets := max(divideUp(members, groupSize*votes), divideUp(members+followers, min(votes*askersPerVote, mostAskers)))
	return min(sets*votes, members)
}

func divideUp(n, by int) int { return (n + by - 1) / by }

// listers returns whom to ask for a key, best first. A node asks only those that rank above it, so the first lists for itself.
// It also reports whether other nodes may ask this one.
func (f *Fleet) listers(ctx context.Context, key dataset.Hash) (listers []mesh.Target, mayServe bool) {
	if f.roster.Seats > 0 { // a node learns that an address is its own only by calling it
		addresses, _ := f.network.JoinAddresses(ctx) // the job reports a name that has none
		rank := func(address string) []byte { sum := sha256.Sum256(append(key[:], address...)); return sum[:] }
		slices.SortFunc(addresses, func(a, b string) int { return bytes.Compare(rank(a), rank(b)) })
		for _, address := range addresses[:min(len(addresses), f.votes+spares)] {
			listers = append(listers, mesh.At(address))
		}
		return listers, true
	}
	group := f.group()
	first := int(binary.BigEndian.Uint32(key[:]) % uint32(len(group))) // so that datasets have different listers
	for i := range min(len(group), f.votes+spares) {
		member := group[(first+i)%len(group)]
		if member == f.id.Self {
			return listers, true
		}
		listers = append(listers, mesh.Member(member))
	}
	return listers, false
}

// group returns the members that share their listers with this node. A large fleet has several groups, which go by region.
func (f *Fleet) group() []int {
	peers := f.roster.Peers
	members := make([]int, len(peers))
	for i := range members {
		members[i] = i
	}
	slices.SortStableFunc(members, func(a, b int) int { return cmp.Compare(peers[a].Region, peers[b].Region) })
	at := slices.Index(members, f.id.Self)
	if at < 0 { // a follower joins the group of any member in its region
		at = rand.IntN(len(members))
		if near := slices.DeleteFunc(slices.Clone(members), func(m int) bool { return peers[m].Region != f.region }); len(near) > 0 {
			at = slices.Index(members, near[rand.IntN(len(near))])
		}
	}
	groups := divideUp(len(members), groupSize*f.votes)
	n := at * groups / len(members)
	start := func(group int) int { return divideUp(group*len(members), groups) }
	return members[start(n):start(n+1)]
}
