package agent

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/nudge"
)

// A hint is a notification from another agent.
type hint struct {
	from  string // the caller's key. It is empty for all followers, who could make new ones without end
	flags nudge.Flags
	page  int
	tags  *nudge.Tags // in which page is an index
}

// A notifier sends and receives the agent's notifications. Only the agent's main loop calls use, tell and passOrder.
type notifier struct {
	hints  chan hint
	orders chan struct{} // from a caller with this agent's own key, who is its operator
	tags   atomic.Pointer[nudge.Tags]
	// heedsFollowers is false at a member whose followers may lie, since a hint can cost it a request.
	heedsFollowers atomic.Bool
	liars          atomic.Bool // nodes may lie, or the terms are not known yet
	noRoster       atomic.Bool
	met            acquaintances

	host   *mesh.Host
	caller *nudge.Caller // nil until a roster has been loaded
	calls  sync.WaitGroup
}

func newNotifier(host *mesh.Host) *notifier {
	n := &notifier{hints: make(chan hint), orders: make(chan struct{}, 1), host: host}
	n.tags.Store(nudge.TagsOf(nil))
	n.liars.Store(true)
	n.met.addresses = map[string]bool{}
	host.Handle(mesh.NudgeProtocol, n.receive)
	host.OnIntroduction(n.meet)
	return n
}

// use switches to a freshly loaded roster and key, and keeps the port open between jobs.
// It ignores errors: notifications only save time, and the next job reports what is wrong.
func (n *notifier) use(peer node.Config, liars bool) {
	n.heedsFollowers.Store(peer.Follows() || !liars)
	n.liars.Store(liars)
	n.noRoster.Store(peer.Roster.Seats > 0)
	if id, err := peer.Identity(); err == nil {
		n.caller = &nudge.Caller{Roster: peer.Roster, Identity: id, Dataset: n.host.Name(), Proxy: peer.Network.Proxy, Transport: peer.Network.Transport}
		_ = n.host.Stay(id)
	}
}

// receive is a mesh.Service. It waits until the agent takes the hint.
func (n *notifier) receive(ctx context.Context, from mesh.Remote, conn net.Conn) {
	if from.Viewer || from.Key == nil && !n.heedsFollowers.Load() {
		return
	}
	h := hint{from: string(from.Key), tags: n.tags.Load()}
	var err error
	isOrder := func(f nudge.Flags) bool {
		return f&nudge.Ordered != 0 && from.Self || f&nudge.Operator != 0 && n.noRoster.Load()
	}
	h.page, h.flags, err = nudge.Receive(conn, h.tags, func(f nudge.Flags) bool { return !isOrder(f) || from.Route == mesh.ByName })
	if err != nil || h.page == nudge.None && h.flags == 0 {
		return
	}
	if isOrder(h.flags) {
		poke(n.orders)
		return
	}
	if from.Route != mesh.ByName { // the order may have been for another dataset, and vouches for no upload of this one
		h.flags &^= nudge.Ordered
	}
	select {
	case n.hints <- h:
	case <-ctx.Done():
	}
}

// tell notifies so many members and as many followers, and does not wait.
func (n *notifier) tell(ctx context.Context, count int, flags nudge.Flags) {
	if caller, tags := n.caller, n.tags.Load(); caller != nil && count > 0 {
		n.calls.Go(func() { caller.Spread(ctx, count, tags, flags) })
		for _, address := range n.someFollowers(count) {
			n.calls.Go(func() { caller.CallAt(ctx, address, tags, flags) })
		}
	}
}

// someFollowers returns so many addresses at random, first of those heard from lately. A day after the last job
// those may be only the nodes of --join, through which alone the news would then have to pass.
func (n *notifier) someFollowers(count int) []string {
	addresses, _ := n.host.Followers(count)
	for _, address := range n.host.Known(count + len(addresses)) {
		if len(addresses) < count && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// close takes no more notifications, and waits for the calls in progress, which end with their context.
func (n *notifier) close() {
	n.host.Handle(mesh.NudgeProtocol, mesh.HangUp)
	n.calls.Wait()
}
