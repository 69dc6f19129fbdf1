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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/wire"
)

const (
	// Under introduceProtocol the caller sends a line with its address. The callee accepts with one byte.
	introduceProtocol = "mete-introduce"
	accepted          = 1
	acceptedUnreached = 2   // that address has refused the callee, which so cannot see the caller leave
	goodbyeMark       = "-" // comes before the address, when such a caller does

	introductions = 4  // so many nodes are to know a follower
	mostTried     = 16 // nodes in a round

	introduceTimeout = 10 * time.Second
	callBackTimeout  = 2 * time.Second // the follower holds an admission slot meanwhile
	goodbyeTimeout   = time.Second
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

// answerIntroduction is the Service for introduceProtocol.
func (h *Host) answerIntroduction(ctx context.Context, from Remote, conn net.Conn) {
	if from.Viewer || from.Index != fleet.NoMember || from.Route == Ambiguous {
		return
	}
	var stated string
	if _, err := fmt.Fscanln(io.LimitReader(conn, 2*wire.MaxAddress), &stated); err != nil {
		return
	}
	if stated, leaves := strings.CutPrefix(stated, goodbyeMark); leaves {
		h.followers.sawLeave(stated, conn.RemoteAddr().String())
	} else if address, ok := h.meet(stated, conn.RemoteAddr().String()); ok {
		answer := byte(accepted)
		if h.followers.probe(address, func() bool { return h.isRefusedAt(ctx, address) }) {
			answer = acceptedUnreached
		}
		conn.Write([]byte{answer}) // a caller that has gone needs no answer
	}
}

// sayGoodbye tells the nodes that cannot call this follower that it leaves. To one that misses this, it is silent.
func (h *Host) sayGoodbye() {
	ctx, cancel := context.WithTimeout(context.Background(), goodbyeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for to, said := range h.unreachedBy.Range {
		self := said.(introduction)
		self.address = goodbyeMark + self.address
		h.unreachedBy.Delete(to)
		calls.Go(func() { _ = h.introduceTo(ctx, self, to.(Target)) }) // the callee only hangs up
	}
	calls.Wait()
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
	seed := maphash.MakeSeed() // each round picks the same nodes, or in time all would know all
	for round := 0; ctx.Err() == nil; {
		wait := time.Second / 10
		if self, ok := h.introduction(advertise); ok {
			if h.introduceToSome(ctx, self, seed) == 0 {
				seed = maphash.MakeSeed()
			}
			wait = backoff.Doubled(time.Second, reintroduceEvery, round)
			round++
		}
		_ = backoff.Sleep(ctx, backoff.Jitter(wait))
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
	var heard atomic.Int64
	for rest := all[:min(len(all), mostTried)]; len(rest) > 0 && heard.Load() < introductions; {
		count := min(introductions-int(heard.Load()), len(rest))
		var calls sync.WaitGroup
		for _, to := range rest[:count] {
			calls.Go(func() {
				if h.introduceTo(ctx, self, to) == nil {
					heard.Add(1)
				}
			})
		}
		calls.Wait()
		rest = rest[count:]
	}
	return int(heard.Load())
}

func (h *Host) introduceTo(ctx context.Context, self introduction, to Target) error {
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	call := NewCall(self.id, to, introduceProtocol)
	call.job = self.job
	err := call.Request(ctx, h.dialer, h.name, func(conn *tls.Conn) error {
		if self.id.Is(*call.Callee) {
			return ErrSelf
		}
		fmt.Fprintln(conn, self.address) // if this fails, so does the read
		var answer [1]byte
		_, err := io.ReadFull(conn, answer[:])
		if answer[0] == acceptedUnreached {
			h.unreachedBy.Store(to, self)
		}
		return err
	})
	if err == nil && call.Callee.Index == fleet.NoMember {
		h.meet(to.Address, to.Address)
	}
	return err
}
