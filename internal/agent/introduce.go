package agent

// With no roster, agents learn of each other through the links of a job. One whose first job has to wait has no
// links, so it introduces itself to a few nodes of --join. Then 'mete status' finds it, and 'mete sync' reaches it.
// A fleet with a roster takes no introductions, since its followers may lie.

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
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/backoff"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/nudge"
	"mete/internal/wire"
)

const (
	// Under introduceProtocol the caller sends a line with its token and its address. The callee accepts with one byte.
	introduceProtocol = "mete-introduce"

	introductions = 4  // so many nodes are to know an agent
	mostTried     = 16 // addresses in a round

	introduceTimeout = 10 * time.Second
	longestUnheard   = 30 * time.Second // between rounds in which nobody answers
	reintroduceEvery = 2 * time.Minute  // for a callee that has restarted
)

// acquaintances are the agents at the other end of an introduction, since the last order was passed on.
type acquaintances struct {
	token     string // by which an agent knows a call to itself
	mu        sync.Mutex
	addresses map[string]bool
}

func (n *notifier) meet(name, address string) {
	n.host.Met(name, address)
	n.met.mu.Lock()
	defer n.met.mu.Unlock()
	if len(n.met.addresses) < mesh.MaxDirectory {
		n.met.addresses[address] = true
	}
}

// passOrder gives the operator's order to every acquaintance, since one may know no other agent. It does not wait.
// It also forgets them, so an introduction brings at most one such call each way.
func (n *notifier) passOrder(ctx context.Context) {
	const atOnce = 64
	n.met.mu.Lock()
	defer n.met.mu.Unlock()
	caller, tags, addresses := n.caller, n.tags.Load(), n.met.addresses
	if caller == nil {
		return
	}
	n.met.addresses = map[string]bool{}
	n.calls.Go(func() {
		var calls errgroup.Group
		calls.SetLimit(atOnce)
		for address := range addresses {
			calls.Go(func() error { return caller.CallAt(ctx, address, tags, nudge.Ordered) })
		}
		_ = calls.Wait() // whoever does not answer is left out
	})
}

// answerIntroduction is the mesh.Service for introduceProtocol.
func (n *notifier) answerIntroduction(_ context.Context, from mesh.Remote, conn net.Conn) {
	if from.Viewer || !n.noRoster.Load() {
		return
	}
	var token, stated string
	if _, err := fmt.Fscanln(io.LimitReader(conn, 2*wire.MaxAddress), &token, &stated); err != nil || token == n.met.token {
		return
	}
	if address, ok := mesh.CallbackAddress(stated, conn.RemoteAddr().String()); ok {
		n.meet(from.Name, address)
		conn.Write([]byte{1}) // a caller that has gone needs no answer
	}
}

// introduce makes this agent known to some nodes of --join, until it has begun a job.
func (a *agent) introduce(ctx context.Context, peer node.Config) {
	seed := maphash.MakeSeed() // each round picks the same nodes, or in time all would know all
	for unheard := 0; ctx.Err() == nil && a.begun.Load() == nil; {
		addresses, _ := peer.Network.JoinAddresses(ctx) // the job reports a name that has none
		slices.SortFunc(addresses, func(x, y string) int { return cmp.Compare(maphash.String(seed, x), maphash.String(seed, y)) })
		var heard atomic.Int64
		for rest := addresses[:min(len(addresses), mostTried)]; len(rest) > 0 && heard.Load() < introductions; {
			count := min(introductions-int(heard.Load()), len(rest))
			var calls sync.WaitGroup
			for _, address := range rest[:count] {
				calls.Go(func() {
					if a.notifier.introduceAt(ctx, peer, address) == nil {
						heard.Add(1)
					}
				})
			}
			calls.Wait()
			rest = rest[count:]
		}
		wait := reintroduceEvery
		if heard.Load() == 0 {
			wait = backoff.Doubled(time.Second, longestUnheard, unheard)
			unheard++
		}
		_ = backoff.Sleep(ctx, backoff.Jitter(wait))
	}
}

func (n *notifier) introduceAt(ctx context.Context, peer node.Config, address string) error {
	id, err := peer.Identity()
	dialer, noDialer := peer.Network.Dialer()
	if err = cmp.Or(err, noDialer); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	call := mesh.NewCall(id, mesh.At(address), introduceProtocol)
	err = call.Request(ctx, dialer, n.host.Name(), func(conn *tls.Conn) error {
		fmt.Fprintln(conn, n.met.token, n.host.OwnAddress(peer.Advertise)) // if this fails, so does the read
		_, err := io.ReadFull(conn, make([]byte, 1))
		return err
	})
	if err == nil {
		n.meet(call.Callee.Name, address)
	}
	return err
}
