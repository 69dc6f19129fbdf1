package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// kin are the nodes met in other jobs that share this one's united job, and whether each was in that already. All followers count as step.Follower.
type kin map[int]bool

func (n *Node) meetKin(peer int, united bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.kin == nil {
		n.kin = kin{}
	}
	n.kin[peer] = n.kin[peer] || united
}

// members counts them, and those of them that have moved.
func (k kin) members() (all, moved int) {
	for peer, united := range k {
		if peer == step.Follower {
			continue
		} else if all++; united {
			moved++
		}
	}
	return all, moved
}

// noteKin keeps the names of a few kin in a fleet with no roster, and where each can be called. A caller says that in its next message.
func (n *Node) noteKin(l *mesh.Link, hello *wire.Hello) {
	const most = 16
	if shares, _ := n.job.SharesUnitedJob(hello.Terms); !shares || !n.job.Seats {
		return
	}
	n.mu.Lock()
	if n.kinAt == nil {
		n.kinAt = map[string]string{}
	}
	if _, known := n.kinAt[l.Remote.Name]; !known && len(n.kinAt) < most {
		n.kinAt[l.Remote.Name] = ""
	}
	if n.mu.Unlock(); l.Dialed {
		n.placeKin(l.Remote.Name, l.Address)
	}
}

func (n *Node) placeKin(name, address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, isKin := n.kinAt[name]; isKin {
		n.kinAt[name] = address
	}
}

// staysForKin reports whether this is a get that has met kin which are on no roster. They are nobody's partners, and cannot say from
// their own jobs whether they have finished. So this node does not leave from here, but moves to the united job and stays for them there.
// Where peers may lie, only members could convince them.
func (n *Node) staysForKin() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, met := n.kin[step.Follower]
	return met && n.cfg.Linger == UntilFleetDone && !(n.job.Declaration.Byzantine && n.cfg.Follows())
}

// AddKin adds those kin to the debts that a stopped node hands to the united job. All get time to follow, and those with no roster become partners.
func (n *Node) AddKin(d *protocol.Debts) {
	if !n.staysForKin() {
		return
	}
	d.Followers = true
	for _, address := range n.kinAt {
		if address != "" { // its ID is unknown, and any will do that no other partner has
			d.Holders = append(d.Holders, wire.Holder{ID: rand.Int64(), Node: wire.Node{Address: address}})
		}
	}
}

// ShouldUnite reports whether this node should move to the job that leaves out its files' versions. It does if another node has
// moved there, or if it has met a reader of another mirror and cannot otherwise finish or exit.
//
// Liars can say that they have moved, and the readers of a mirror that is behind would vote for old bytes. So where peers may lie, a node
// leaves its job only if more members are elsewhere than the job can do without, or once it has finished and no others need it.
func (n *Node) ShouldUnite() bool {
	n.mu.Lock()
	met := maps.Clone(n.kin)
	n.mu.Unlock()
	if len(met) == 0 {
		return false
	} else if n.onlyKinLeft.Load() {
		return true
	}
	s := n.Status()
	apart, moved := met.members()
	called := moved > 0 || met[step.Follower] || s.Complete && n.cfg.Linger != Forever && n.memberApart.Load()
	switch {
	case !n.job.Declaration.Byzantine:
		return called || s.Deserted
	case !s.Complete:
		return s.Waiting != "" && apart > n.job.Faulty && (s.Deserted || moved > 0)
	case n.cfg.Follows():
		return moved > n.job.Liars
	}
	owed := n.Debts()
	others := slices.DeleteFunc(owed.Members, func(peer int) bool { _, apart := met[peer]; return apart })
	if called {
		n.greet(others)
	}
	return called && !owed.Followers && len(others) == 0
}

// greet now and then calls those of some members that have no link, to learn their jobs. A finished node would not otherwise meet them all.
func (n *Node) greet(members []int) {
	const every = 30 * time.Second
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopping || time.Since(n.greeted) < every {
		return
	}
	n.greeted = time.Now()
	linked := map[int]bool{}
	for _, l := range n.links {
		linked[l.Peer] = true
	}
	for _, peer := range members {
		if !linked[peer] {
			n.mesh.Dial(peer)
		}
	}
}

// VersionsWorthJoining counts the jobs that this node has met which differ from its own only in their files' versions.
// Such a job must be read anew, for which too few members may be left. So those that no member has shown count only if the move risks nothing.
func (n *Node) VersionsWorthJoining() (count int) {
	for range n.mirrored.Range {
		count++
	}
	if count > 0 && (n.memberApart.Load() || n.freeToMove()) {
		return count
	}
	return 0
}

// freeToMove reports whether this node could read for another job, and would give up neither a follower's source nor its own exit.
func (n *Node) freeToMove() bool {
	if n.cfg.Follows() && !n.job.Seats {
		return false
	}
	s, owed := n.Status(), n.Debts()
	fleetStays := len(owed.Members)+len(owed.Holders) > 0 // for a partner that has yet to finish
	if !s.Complete {
		return fleetStays || s.Waiting != ""
	}
	return !owed.Followers && (fleetStays || n.cfg.Linger != UntilFleetDone)
}

// MayReadAnew is the last condition for that move. Unless a member needs it, enough nodes to finish a job must answer a call.
func (n *Node) MayReadAnew(ctx context.Context) bool {
	return n.memberApart.Load() || n.enoughAnswer(ctx, n.cfg.Roster, n.job.Peers-n.job.Faulty-1)
}

// enoughAnswer reports whether so many other readers under a roster answer a call.
func (n *Node) enoughAnswer(ctx context.Context, roster *fleet.Roster, enough int) bool {
	const atOnce = 16
	id, err := n.cfg.Access.Identity(roster, n.cfg.Key)
	if err != nil {
		return false
	}
	var lacking atomic.Int64
	lacking.Store(int64(enough))
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, to := range n.otherReaders(id) {
		calls.Go(func() error {
			if lacking.Load() > 0 && n.mesh.Answers(ctx, id, to) {
				lacking.Add(-1)
			}
			return nil
		})
	}
	return calls.Wait() == nil && lacking.Load() <= 0
}

// otherReaders returns the other members or, with no roster, some nodes that could take seats.
func (n *Node) otherReaders(id *fleet.Identity) (others []mesh.Target) {
	if n.job.Seats {
		for _, address := range n.mesh.Host().Known(4 * n.job.Peers) {
			others = append(others, mesh.At(address))
		}
		return others
	}
	for peer := range id.Members() {
		if peer != id.Self {
			others = append(others, mesh.Member(peer))
		}
	}
	return others
}
