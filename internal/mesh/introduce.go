package mesh

// A follower has no links while its job waits or is stuck, once it is done, or under the direct rule. So it introduces
// itself to a few members or nodes of --join for as long as it runs. Then 'mete status' finds it, and 'mete sync' reaches it.
// An introduction gives a liar no more than a link does: an entry in the directory.

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/wire"
)

const (
	// Under introduceProtocol the caller sends a line with its address. The callee answers with one byte.
	introduceProtocol = "mete-introduce"
	accepted          = 1
	tethered          = 2 // accepted, but that address refuses calls, so the connection is to stay open; see tether.go
	referred          = 3 // the callee lacks this dataset, and a list of nodes that have it follows; see rendezvous.go

	introductions = 4  // so many nodes are to know a follower
	mostTried     = 16 // nodes in a round

	introduceTimeout = 10 * time.Second
	callBackTimeout  = 2 * time.Second // the follower holds an admission slot meanwhile
	reintroduceEvery = 2 * time.Minute
)

// OnIntroduction has met told the address of each follower at the other end of an introduction.
func (h *Host) OnIntroduction(met func(address string)) { h.introduced.Store(&met) }

func (h *Host) meet(stated, seenAt string) (address string, ok bool) {
	address, ok = h.Met(stated, seenAt)
	if tell := h.introduced.Load(); ok && tell != nil {
		(*tell)(address)
	}
	return address, ok
}

// readIntroduction returns the address that a follower states.
func readIntroduction(from Remote, conn net.Conn) (stated string, ok bool) {
	if from.Viewer || from.Index != fleet.NoMember {
		return "", false
	}
	_, err := fmt.Fscanln(io.LimitReader(conn, 2*wire.MaxAddress), &stated)
	return stated, err == nil
}

// answerIntroduction is the Service for introduceProtocol.
func (h *Host) answerIntroduction(ctx context.Context, from Remote, conn net.Conn) {
	stated, ok := readIntroduction(from, conn)
	if !ok || from.Route == Ambiguous {
		return
	}
	switch address, ok := h.meet(stated, conn.RemoteAddr().String()); {
	case !ok:
	case h.followers.refuses(address, func() bool { return h.isRefusedAt(ctx, address) }):
		h.holdTether(address, from, conn)
	default:
		conn.Write([]byte{accepted}) // a caller that has gone needs no answer
	}
}

// isRefusedAt calls a follower back, which shows what a later refusal there will mean to 'mete status'.
func (h *Host) isRefusedAt(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, callBackTimeout)
	defer cancel()
	self, open := h.introduction("")
	if !open {
		return false
	}
	err := NewCall(self.id, At(address), introduceProtocol).Request(ctx, h.dialer, h.name, func(*tls.Conn) error { return nil })
	return err != nil && h.network.Refused(err)
}

// Introduce keeps this follower known until ctx ends. advertise is as in StatedAddress.
// The first rounds come sooner, since the other nodes may be starting too.
func (h *Host) Introduce(ctx context.Context, advertise string) {
	seed := maphash.MakeSeed()                                             // each round picks the same nodes, or in time all would know all
	breaks := rate.NewLimiter(rate.Every(reintroduceEvery), introductions) // or a liar could keep this node calling
	for round := 0; ctx.Err() == nil; {
		wait := time.Second / 10
		if self, ok := h.introduction(advertise); ok {
			if h.introduceToSome(ctx, self, seed) == 0 {
				seed = maphash.MakeSeed()
			}
			wait = backoff.Doubled(time.Second, reintroduceEvery, round)
			round++
		}
		for due := time.After(backoff.Jitter(wait)); due != nil; {
			select {
			case <-ctx.Done():
				return
			case <-due:
				due = nil
			case <-h.acquaintances.missed:
				if round > 1 { // or else a round is due as soon
					due, round = time.After(backoff.Jitter(time.Second)), 0
				}
			case <-h.ownTethers.broken:
				if breaks.Allow() {
					due, round = nil, 0
				}
			}
		}
	}
}

// acquaintances are the nodes with no roster that have accepted this follower's introductions.
type acquaintances struct {
	mu        sync.Mutex
	addresses []string      // the latest last
	missed    chan struct{} // see Reintroduce
}

func (a *acquaintances) add(address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addresses = slices.DeleteFunc(a.addresses, func(old string) bool { return old == address })
	a.addresses = append(a.addresses[max(len(a.addresses)-mostTried, 0):], address)
}

// IsAcquaintance reports whether the node at an address is among the last to have accepted an introduction.
func (h *Host) IsAcquaintance(address string) bool {
	h.acquaintances.mu.Lock()
	defer h.acquaintances.mu.Unlock()
	return slices.Contains(h.acquaintances.addresses, address)
}

// Reintroduce has Introduce start over with its quick rounds, each of which looks up the names to join again.
func (h *Host) Reintroduce() {
	select {
	case h.acquaintances.missed <- struct{}{}:
	default:
	}
}

// An introduction is what a follower says of itself. The job leads the call to the right dataset, if the follower's has no name.
type introduction struct {
	id      *fleet.Identity
	address string
	job     dataset.Hash
}

// introduction reports false while the port is closed.
func (h *Host) introduction(advertise string) (self introduction, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.ports[h.listenAddress()]
	if p == nil {
		return self, false
	}
	h.followers.mu.Lock()
	defer h.followers.mu.Unlock()
	return introduction{h.routes.identity(), StatedAddress(p.Addr(), advertise), h.followers.job}, true
}

// introduceToSome makes one round, and returns how many nodes have accepted.
func (h *Host) introduceToSome(ctx context.Context, self introduction, seed maphash.Seed) int {
	var all []Target
	addresses, _ := h.network.JoinAddresses(ctx) // the job reports a name that has none
	for _, address := range addresses {
		all = append(all, At(address))
	}
	for peer := range self.id.Members() {
		all = append(all, Member(peer))
	}
	slices.SortFunc(all, func(x, y Target) int { // members first, since status trusts their word
		return cmp.Or(min(y.Peer, 0)-min(x.Peer, 0), cmp.Compare(maphash.Comparable(seed, x), maphash.Comparable(seed, y)))
	})
	heard, seen, mayRefer := 0, map[Target]bool{}, mostTried
	rest := all[:min(len(all), mostTried)]
	for _, to := range rest {
		seen[to] = true
	}
	for len(rest) > 0 && heard < introductions {
		answers := make([]introduced, min(introductions-heard, len(rest)))
		var calls sync.WaitGroup
		for n := range answers {
			calls.Go(func() { answers[n] = h.introduceTo(ctx, self, rest[n]) })
		}
		calls.Wait()
		rest = rest[len(answers):]
		for _, answer := range answers {
			if answer.accepted {
				heard++
			}
			for _, address := range answer.referrals {
				if to := At(address); !seen[to] && mayRefer > 0 {
					rest, seen[to], mayRefer = append(rest, to), true, mayRefer-1
				}
			}
		}
	}
	return heard
}

// introduced is what has come of an introduction.
type introduced struct {
	accepted  bool
	referrals []string
}

// introduceTo returns once the callee has answered. If the call becomes a tether, it goes on until the Host is closed.
func (h *Host) introduceTo(ctx context.Context, self introduction, to Target) introduced {
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	life, cut := context.WithCancel(h.life)
	detach, outcome := context.AfterFunc(ctx, cut), make(chan introduced, 2)
	call := meetingCall(self.id, to, introduceProtocol, h.name, self.job)
	talk := func(conn *tls.Conn) error {
		if self.id.Is(*call.Callee) {
			return ErrSelf
		}
		fmt.Fprintln(conn, self.address) // if this fails, so does the read
		var answer [1]byte
		if _, err := io.ReadFull(conn, answer[:]); err != nil {
			return err
		} else if answer[0] == referred && self.id.HasSeats() {
			addresses, err := readReferrals(conn)
			outcome <- introduced{referrals: addresses}
			return err
		}
		if call.Callee.Index == fleet.NoMember {
			h.meet(to.Address, to.Address)
			h.acquaintances.add(to.Address)
		}
		stays := answer[0] == tethered && detach()
		if stays {
			h.ownTethers.replace(to, cut)
		}
		if outcome <- (introduced{accepted: true}); stays {
			h.ownTethers.keep(life, conn)
		}
		return nil
	}
	h.mu.Lock()
	if h.closed {
		outcome <- introduced{}
	} else {
		h.calls.Go(func() {
			defer cut()
			_ = call.Request(life, h.dialer, h.name, talk) // the next round tries again
			outcome <- introduced{}
		})
	}
	h.mu.Unlock()
	return <-outcome
}
