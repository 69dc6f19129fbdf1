package mesh

// A node that leaves says goodbye to the nodes that have it on their rolls, and hands its own roll, with that goodbye on it, to a few
// nodes that stay, which are its heirs. An heir does the same in its turn, so a roll lasts for as long as any node runs.
//
// All nodes try heirs in the same order. The copies of an entry therefore gather on a few nodes, and do not multiply with each restart.
//
// A roster's follower has only goodbyes on its roll, and members for heirs. If those are down as it leaves, other followers keep its roll for them.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"mete/internal/fleet"
)

const (
	// Under goodbyeProtocol the caller sends a line with its secrets, its own last, and the callee answers with a receipt.
	// The line is empty if the caller stays. If that is accepted, the caller may send its roll, which gets another.
	goodbyeProtocol = "mete-goodbye"

	witnesses  = 8   // nodes that are told a goodbye, beside the holders, if there is no roster
	heirs      = 3   // nodes that are to take a roll
	mostAsked  = 512 // nodes that are asked to take it
	mostAtOnce = 64  // of those calls

	goodbyeTimeout = 3 * time.Second
	goodbyeGrace   = time.Second / 2 // for the other calls, once one has been accepted
	widenEvery     = time.Second / 4 // more heirs are tried, in case the calls so far hang
	stopTogether   = time.Second     // how far apart nodes may be stopped, and still hear each other's goodbyes
)

var errDeparting = errors.New("the callee is leaving too")

// TrustMembers has a member hand its roll to others, and take theirs. Unless honest reports that no member lies, it takes them only as hearsay.
func (h *Host) TrustMembers(honest func() bool) { h.enrolment.trusts.Store(&honest) }

// sharesRolls reports whether this Host, under an identity, is an heir and has heirs for more than goodbyes.
func (h *Host) sharesRolls(id *fleet.Identity) bool {
	return id.HasSeats() || id.Self != fleet.NoMember && h.enrolment.trusts.Load() != nil
}

// receipt says whether what has just been put on the roll is sure to be handed on.
func (h *Host) receipt() byte {
	if h.enrolment.leaving.Load() {
		return departing
	}
	return accepted
}

// answerGoodbye is the Service for goodbyeProtocol. A caller whose dataset has no name may have been led to another
// than at its introduction, so the goodbye also goes to each roll that has the caller on it.
func (h *Host) answerGoodbye(_ context.Context, from Remote, conn net.Conn) {
	secrets, ok := readLine(conn)
	if !ok || from.Viewer || !areTokens(secrets) {
		return
	}
	for _, other := range h.allHosts() {
		if from.Index == fleet.NoMember && len(secrets) > 0 && (other == h && from.Route != Ambiguous || other.roll.has(TokenOf(secrets[len(secrets)-1]))) {
			other.roll.addGoodbyes(secrets, conn)
		}
	}
	conn.Write([]byte{h.receipt()}) // a caller that has gone needs no answer
	self, open := h.introduction("")
	if !open || from.Route == Ambiguous || from.Route == Unnamed {
		return
	}
	byMember := from.Index != fleet.NoMember
	if byMember && !h.sharesRolls(self.id) { // the caller must look for other heirs
		return
	}
	if entries, err := ReadRoll(conn); err == nil {
		for e := range entries {
			if e.Token == h.Token() { // on its own roll, this run would be its next run's ghost
				delete(entries, e)
			}
		}
		if self.id.HasSeats() || byMember && (*h.enrolment.trusts.Load())() {
			h.roll.inherit(entries, meetingOn(conn).From)
		} else {
			h.roll.inheritDoubted(entries, from.Node, meetingOn(conn).From)
		}
		conn.Write([]byte{h.receipt()}) // likewise
	}
}

func (p *process) allHosts() []*Host {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.hosts)
}

// Leave is for a node that is stopped on purpose or has done its work. It takes a few seconds at most, and only the first call does anything.
// On the Host from NewHost, it is for every Dataset too.
func (h *Host) Leave() {
	hosts := h.allHosts()
	if h != hosts[0] {
		hosts = []*Host{h}
	}
	var all sync.WaitGroup
	for _, host := range hosts {
		all.Go(func() { host.enrolment.leave.Do(host.leaveFleet) })
	}
	all.Wait()
}

// LeaveAfterOthers is Leave for a node that will save its roll. If any run on that has yet to say goodbye, it waits a moment for it.
func (h *Host) LeaveAfterOthers() {
	until := time.Now().Add(stopTogether)
	h.Leave()
	for len(h.roll.addresses()) > 0 && time.Now().Before(until) {
		time.Sleep(stopTogether / 20)
	}
}

func (h *Host) leaveFleet() {
	ctx, cancel := context.WithTimeout(context.Background(), goodbyeTimeout)
	defer cancel()
	h.enrolment.leaving.Store(true)
	defer h.Handle(StatusProtocol, HangUp) // a report long after the goodbye would outweigh that
	select {
	case h.enrolment.turn <- struct{}{}:
	case <-ctx.Done():
	}
	earlier, holders, self := h.enrolment.state()
	now, open := h.introduction("")
	if !open {
		now = self
	}
	if now.id != nil {
		soon, stop := context.WithTimeout(ctx, goodbyeTimeout/3)
		earlier = h.endedRuns(soon, now)
		stop()
	}
	secrets := append(earlier, h.enrolment.secret)
	var calls sync.WaitGroup
	defer calls.Wait()
	if self.id != nil {
		for _, secret := range secrets {
			h.roll.add(RollEntry{Secret: secret}, Meeting{At: time.Now()})
		}
		calls.Go(func() { h.sayGoodbye(ctx, self, secrets, holders) })
	}
	if now.id == nil || h.RollVersion() == "" {
		return
	}
	all := h.possibleHeirs(ctx, now)
	if followsRoster(now.id) {
		for _, address := range h.Known(mostTried) {
			all = append(all, At(address))
		}
	}
	h.handOn(ctx, now, secrets, all, h.roll.lines)
}

func followsRoster(id *fleet.Identity) bool { return id.Self == fleet.NoMember && !id.HasSeats() }

// sayGoodbye tells the nodes that have this one on their rolls. 'mete status' reads every roll, so one that hears it is enough.
// Some others are told too, in case a holder misses it and the rest are then killed. With a roster, those are all the members
// of this run's seat, and are told the seat as well. One of them may have stood in as a holder of an earlier run there.
func (h *Host) sayGoodbye(ctx context.Context, self introduction, secrets []string, holders []Target) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := sync.OnceFunc(func() { time.AfterFunc(goodbyeGrace, cancel) })
	var calls sync.WaitGroup
	tell := func(to Target, protocol string, words []string) {
		calls.Go(func() {
			if h.callToLeave(ctx, self, to, protocol, words, func(*tls.Conn) error { return nil }) == nil {
				heard()
			}
		})
	}
	for _, to := range holders {
		tell(to, goodbyeProtocol, secrets)
	}
	others := slices.DeleteFunc(h.candidates(ctx, self, self.draw(rand.Text())), func(to Target) bool { return slices.Contains(holders, to) })
	seated := h.hadPortWithin(ageDoubt) // or else a later run may have the seat, and this one would seem to have replaced that
	for n, to := range others {
		if to.Peer != fleet.NoMember && seated {
			tell(to, introduceProtocol, append([]string{self.address, h.Token()}, secrets...))
		} else if n < witnesses {
			tell(to, goodbyeProtocol, secrets)
		}
	}
	calls.Wait()
}

// handOn offers the lines of a roll to one node after another, until enough have taken it, and reports whether any has.
// It makes more calls at once as they fail or hang.
func (h *Host) handOn(ctx context.Context, self introduction, secrets []string, rest []Target, lines func() []byte) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := sync.OnceFunc(func() { time.AfterFunc(goodbyeGrace, cancel) })
	widen := time.NewTicker(widenEvery)
	defer widen.Stop()
	outcomes := make(chan error)
	for running, width, taken := 0, heirs, 0; ; {
		for ; len(rest) > 0 && running < min(width, mostAtOnce) && taken < heirs && ctx.Err() == nil; rest, running = rest[1:], running+1 {
			go func(to Target) {
				outcomes <- h.callToLeave(ctx, self, to, goodbyeProtocol, secrets, func(conn *tls.Conn) error {
					conn.Write(lines()) // if this fails, so does the read
					return readReceipt(conn)
				})
			}(rest[0])
		}
		if running == 0 {
			return taken > 0
		}
		select {
		case <-widen.C:
			width *= 2
		case err := <-outcomes:
			if running--; err != nil {
				width++
			} else if width, taken = width-1, taken+1; taken == heirs {
				cancel()
			} else {
				heard()
			}
		}
	}
}

// possibleHeirs returns the other members, or with no roster the nodes that this one knows of, in the order that all nodes share.
// A roster's followers are too many to call the same members, and hand on nothing that could multiply.
func (h *Host) possibleHeirs(ctx context.Context, self introduction) (all []Target) {
	if followsRoster(self.id) {
		return h.candidates(ctx, self, rand.Text())
	} else if !h.sharesRolls(self.id) {
		return nil
	} else if !self.id.HasSeats() {
		for peer := range self.id.Members() {
			if peer != self.id.Self {
				all = append(all, Member(peer))
			}
		}
		return all[:min(len(all), mostAsked)]
	}
	ctx, cancel := context.WithTimeout(ctx, goodbyeTimeout/3)
	defer cancel()
	joined, _ := h.network.JoinAddresses(ctx) // the other addresses may do
	recent, _ := h.Followers(mostAsked)
	ranks := map[string]string{}
	for _, address := range slices.Concat(h.Known(mostAsked), h.roll.addresses()) {
		ranks[address] = "later " + TokenOf(address)
	}
	for _, address := range slices.Concat(joined, recent) {
		ranks[address] = TokenOf(address)
	}
	for address := range ranks {
		all = append(all, At(address))
	}
	slices.SortFunc(all, func(a, b Target) int { return cmp.Compare(ranks[a.Address], ranks[b.Address]) })
	return all[:min(len(all), mostAsked)]
}

// callToLeave sends a line of words to one node, and goes on with then if that node stays.
func (h *Host) callToLeave(ctx context.Context, self introduction, to Target, protocol string, words []string, then func(*tls.Conn) error) error {
	call := NewCall(self.id, to, protocol)
	call.job = self.job
	return call.Request(ctx, h.dialer, h.name, func(conn *tls.Conn) error {
		if self.id.Is(*call.Callee) {
			return ErrSelf
		}
		fmt.Fprintln(conn, strings.Join(words, " ")) // if this fails, so does the read
		if err := readReceipt(conn); err != nil {
			return err
		}
		return then(conn)
	})
}

func readReceipt(conn io.Reader) error {
	var receipt [1]byte
	if _, err := io.ReadFull(conn, receipt[:]); err != nil || receipt[0] == accepted {
		return err
	}
	return errDeparting
}
