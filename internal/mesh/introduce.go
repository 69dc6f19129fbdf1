package mesh

// A follower has no links while its job waits or is stuck, once it is done, or under the direct rule. So it introduces
// itself to a few members or nodes of --join for as long as it runs. Then 'mete status' finds it, and 'mete sync' reaches it.
// An introduction gives a liar no more than a link does: an entry in the directory, and one on the roll.
//
// A roster's follower draws those members from its seat. A run that replaces a crashed one thus calls the same members, which
// see the replacement for themselves. They could not take it from other members, which may lie.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/wire"
)

const (
	// Under introduceProtocol the caller sends a line with its address, its token, and the secrets of its earlier runs. The callee answers with one byte.
	// A run that is leaving adds its own secret.
	introduceProtocol = "mete-introduce"
	accepted          = 1
	departing         = 2 // the callee has heard the caller, but is leaving, and may have handed its roll on already
	referred          = 3 // the callee lacks this dataset, and a list of nodes that have it follows; see rendezvous.go

	introductions = 4  // so many nodes are to know a follower
	quickRounds   = 5  // which take half a minute
	mostTried     = 16 // nodes in a round

	introduceTimeout = 10 * time.Second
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

// readWords returns the line that a follower sends. It has at least one word.
func readWords(from Remote, conn net.Conn) (words []string, ok bool) {
	if from.Viewer || from.Index != fleet.NoMember {
		return nil, false
	}
	words, ok = readLine(conn)
	return words, ok && len(words) > 0
}

func readLine(conn net.Conn) (words []string, ok bool) {
	line, err := bufio.NewReader(io.LimitReader(conn, 2*wire.MaxAddress)).ReadString('\n')
	return strings.Fields(line), err == nil
}

// answerIntroduction is the Service for introduceProtocol.
func (h *Host) answerIntroduction(_ context.Context, from Remote, conn net.Conn) {
	words, ok := readWords(from, conn)
	if !ok || from.Route == Ambiguous || !areTokens(words[1:]) {
		return
	}
	run := Run{Name: from.Name, Issuer: from.Issuer}
	left, meet := len(words) > 2 && TokenOf(words[len(words)-1]) == words[1], h.meet
	if left {
		meet = h.Met // it has no more use for notifications
	}
	if run.Address, ok = meet(words[0], conn.RemoteAddr().String()); !ok {
		return
	}
	if len(words) > 1 { // a run with no token could never say goodbye
		run.Token = words[1]
		h.roll.addGoodbyes(words[2:], conn)
		h.roll.add(RollEntry{Run: run, Left: left}, meetingOn(conn))
	}
	conn.Write([]byte{h.receipt()})                        // a caller that has gone needs no answer
	if _, _, self := h.enrolment.state(); self.id == nil { // the first node of a fleet has had nobody to introduce itself to
		h.Reintroduce()
	}
}

// Introduce keeps this follower known until ctx ends. advertise is as in StatedAddress.
// The first rounds come sooner, since the other nodes may be starting too.
func (h *Host) Introduce(ctx context.Context, advertise string) {
	spare := rand.Text() // each round picks the same nodes, or in time all would know all
	for round := 0; ctx.Err() == nil; {
		wait := time.Second / 10
		if self, ok := h.introduction(advertise); ok {
			earlier := h.endedRuns(ctx, self)
			heard := h.introduceToSome(ctx, self, self.draw(spare), earlier)
			if heard == 0 && self.id.Members() > mostTried { // others stand in until the members of its seat return
				heard = h.introduceToSome(ctx, self, spare, earlier)
			}
			if heard == 0 {
				spare = rand.Text()
			} else if heard == introductions || round >= quickRounds {
				h.enrolment.told(earlier)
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

// draw returns the text that orders this node's candidates: under a roster its seat, and otherwise spare.
// Nodes may share a certificate. So if only the callees will know the host in its address, the machine's name stands in for that.
func (i introduction) draw(spare string) string {
	if i.id.HasSeats() {
		return spare
	}
	machine := ""
	if strings.HasPrefix(i.address, ":") {
		machine, _ = os.Hostname() // without it, more followers have the same holders
	}
	return i.id.FollowerName() + " " + machine + i.address
}

// hadPortWithin reports whether the port is open, or was a moment ago.
func (h *Host) hadPortWithin(moment time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ports[h.listenAddress()] != nil || time.Since(h.portClosed) < moment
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

// candidates returns the nodes to try in one round, in order. With no roster, any node will do once those of --join have been tried,
// so that the fleet's rolls outlast those nodes, and name them too.
func (h *Host) candidates(ctx context.Context, self introduction, draw string) []Target {
	var all []Target
	ranks := map[Target]string{}
	addresses, _ := h.network.JoinAddresses(ctx) // the job reports a name that has none
	for _, address := range addresses {
		all, ranks[At(address)] = append(all, At(address)), TokenOf(draw+" "+address)
	}
	for peer := range self.id.Members() {
		all, ranks[Member(peer)] = append(all, Member(peer)), TokenOf(draw+" "+self.id.Peer(peer).Name) // its index changes with the roster
	}
	slices.SortFunc(all, func(x, y Target) int { // members first, since status trusts their word
		return cmp.Or(min(y.Peer, 0)-min(x.Peer, 0), cmp.Compare(ranks[x], ranks[y]))
	})
	all = all[:min(len(all), mostTried)]
	if !self.id.HasSeats() {
		return all
	}
	_, others, _ := h.enrolment.state()
	recent, _ := h.Followers(introductions + witnesses)
	for _, address := range recent {
		others = append(others, At(address))
	}
	for _, to := range others {
		if !slices.Contains(all, to) {
			all = append(all, to)
		}
	}
	return all
}

// introduceToSome makes one round, and returns how many nodes have accepted.
func (h *Host) introduceToSome(ctx context.Context, self introduction, draw string, earlier []string) int {
	select {
	case h.enrolment.turn <- struct{}{}:
		defer func() { <-h.enrolment.turn }()
	case <-ctx.Done():
		return 0
	}
	heard, seen, mayRefer := 0, map[Target]bool{}, mostTried
	rest := h.candidates(ctx, self, draw)
	for _, to := range rest {
		seen[to] = true
	}
	for len(rest) > 0 && heard < introductions {
		answers := make([]introduced, min(introductions-heard, len(rest)))
		var calls sync.WaitGroup
		for n := range answers {
			calls.Go(func() { answers[n] = h.introduceTo(ctx, self, rest[n], earlier) })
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

// introduceTo makes one introduction, and says goodbye for the earlier runs that had these secrets.
func (h *Host) introduceTo(ctx context.Context, self introduction, to Target, earlier []string) (outcome introduced) {
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	defer context.AfterFunc(h.life, cancel)()
	call := meetingCall(self.id, to, introduceProtocol, h.name, self.job)
	_ = h.request(ctx, call, func(conn *tls.Conn) error { // the next round tries again
		if self.id.Is(*call.Callee) {
			return ErrSelf
		}
		fmt.Fprintln(conn, strings.Join(append([]string{self.address, h.Token()}, earlier...), " ")) // if this fails, so does the read
		var answer [1]byte
		_, err := io.ReadFull(conn, answer[:])
		if answer[0] == referred && self.id.HasSeats() {
			outcome.referrals, err = readReferrals(conn)
			return err
		}
		h.enrolment.locate(self.address, conn)
		h.enrolment.sentTo(to, self) // the callee may have heard it, even if its answer is lost
		if outcome.accepted = err == nil && answer[0] != departing; outcome.accepted && call.Callee.Index == fleet.NoMember {
			h.meet(to.Address, to.Address)
			h.acquaintances.add(to.Address)
		}
		return err
	})
	return outcome
}
