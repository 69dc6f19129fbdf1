package status

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/proxy"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/mesh"
)

const (
	laneWidth      = 512              // questions at once, in each lane
	leastLaneWidth = 16               // of one Watcher among many
	prompt         = time.Second      // a peer that takes longer is next asked in the slow lane
	maxRounds      = 8                // of following the names in answers, in one Refresh
	rateSpan       = 15 * time.Second // a peer's rate is taken over one to two of these
)

// What zero Options mean.
const (
	DefaultEvery   = 2 * time.Second
	DefaultTimeout = 5 * time.Second
)

// Options say how a Watcher asks.
type Options struct {
	Every     time.Duration  // the least time between questions to one peer
	Timeout   time.Duration  // for one answer
	Proxy     string         // a socks5:// URL to dial peers through
	Transport mesh.Transport // nil is TCP
	Dataset   string         // which of an agent's datasets to ask about, as in mesh.Host
	Access    *fleet.Access  // needed if there is no member's key
	Join      []string       // further nodes to ask, as in mesh.Network
	Watchers  int            // how many are at work in the process, which share its descriptors
}

// A Watcher keeps the latest report of every peer. It asks only when it is
// refreshed, so a page that nobody looks at costs the fleet nothing.
type Watcher struct {
	options Options
	key     ed25519.PrivateKey
	network mesh.Network
	dialer  proxy.ContextDialer
	// Peers that hang have a lane of their own, where they hold up only each other.
	// So do followers, and addresses that only followers have named.
	fast, slow, open, hearsay chan struct{}

	ctx    context.Context
	cancel context.CancelFunc
	askers sync.WaitGroup
	heard  atomic.Int64 // counts the answers

	mu        sync.Mutex
	roster    *fleet.Roster
	identity  *fleet.Identity
	peers     []peerRecord
	asking    []chan struct{}      // for each peer, nil or closed by its answer
	followers map[string]*follower // by address
	roll      roll
	// checks has the number of the check that each agent has agreed to, by its name. It is nil unless a wait has begun.
	checks  map[string]int64
	waitGap time.Duration // zero unless a wait has paused
}

// A peerRecord is what a Watcher knows of one peer.
type peerRecord struct {
	report *Report // the latest; nil if there has been none
	err    error   // of the latest question
	asked  time.Time
	slow   bool
	// Earlier reports of the same run, against which its rate is taken.
	older, old *Report

	name, address string // of a node that is not on the roster, once it has answered
	issuer        uint64 // likewise
	answered      time.Time
	listed        time.Time // when it was last asked for its directory
	inList        int       // how many its last answer had
	roll          heldRoll
	denied        bool // the operator has shut it out

	// These are set for one View.
	left      bool   // it has said goodbye
	unchecked bool   // it is an agent that owes the wait a check of the vault
	doubt     string // what it says of other nodes that cannot be confirmed
}

// NewWatcher returns a Watcher that introduces itself with a key on the roster, or else by o.Access. It must be closed.
func NewWatcher(roster *fleet.Roster, key ed25519.PrivateKey, o Options) (*Watcher, error) {
	identity, err := o.Access.Identity(roster, key)
	if err != nil {
		return nil, err
	}
	network := mesh.Network{Proxy: o.Proxy, Transport: o.Transport, Join: o.Join}
	dialer, err := network.Dialer()
	if err != nil {
		return nil, err
	}
	o.Every, o.Timeout = cmp.Or(o.Every, DefaultEvery), cmp.Or(o.Timeout, DefaultTimeout)
	lane := func() chan struct{} { return make(chan struct{}, max(laneWidth/max(o.Watchers, 1), leastLaneWidth)) }
	w := &Watcher{options: o, key: key, roster: roster, identity: identity, network: network, dialer: dialer, followers: map[string]*follower{},
		roll: roll{map[string]peerRecord{}, map[string]time.Time{}}, hearsay: lane(), fast: lane(), slow: lane(), open: lane(),
		peers: make([]peerRecord, len(roster.Peers)), asking: make([]chan struct{}, len(roster.Peers))}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w, nil
}

// Close ends the questions under way.
func (w *Watcher) Close() {
	w.mu.Lock()
	w.cancel()
	w.mu.Unlock()
	w.askers.Wait()
}

// Refresh asks every node that is due, and those that the answers name. It returns the View once all have answered or failed,
// or ctx has ended. Followers can name addresses without end, so they get only so long. Answers that come later go into the next.
func (w *Watcher) Refresh(ctx context.Context) *View {
	joined, _ := w.network.JoinAddresses(ctx) // a name that has no address is then called in vain
	w.mu.Lock()
	w.followRoster()
	w.hearOf(joined, byOperator)
	for _, address := range joined[:min(len(joined), maxMet)] {
		if f := w.followers[address]; f != nil {
			f.joined = true
		}
	}
	w.mu.Unlock()
	began, heard := time.Now(), w.heard.Load()
	timeLeft := func() time.Duration {
		return 3*w.options.Timeout + 2*perNode*time.Duration(w.heard.Load()-heard) - time.Since(began)
	}
	members, followers := w.askMembers(), w.askFollowers(false)
	for _, answered := range members {
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
	for range maxRounds {
		for _, answered := range append(followers, w.askFollowers(true)...) {
			select {
			case <-answered:
			case <-ctx.Done():
			case <-time.After(timeLeft()):
			}
		}
		followers = nil
	}
	return w.view()
}

// RefreshAll is Refresh for the Watchers of several datasets, all at once.
func RefreshAll(ctx context.Context, watchers ...*Watcher) []*View {
	views := make([]*View, len(watchers))
	var all sync.WaitGroup
	for i, w := range watchers {
		all.Go(func() { views[i] = w.Refresh(ctx) })
	}
	all.Wait()
	return views
}

// followRoster moves to the operator's latest roster, if that has other members and still admits the Watcher. The lock is held.
func (w *Watcher) followRoster() {
	if w.options.Access == nil {
		return
	}
	latest := w.options.Access.Roster()
	if latest.SameMembers(w.roster) {
		return
	}
	if id, err := w.options.Access.Identity(latest, w.key); err == nil {
		w.roster, w.identity = latest, id
		w.peers, w.asking = make([]peerRecord, len(latest.Peers)), make([]chan struct{}, len(latest.Peers))
	}
}

// view sums up the latest reports.
func (w *Watcher) view() *View {
	w.mu.Lock()
	roster, records := w.roster, w.records()
	for i := range records {
		r, name := &records[i], records[i].name
		if i < len(roster.Peers) {
			name = roster.Peers[i].Name
		}
		number, agreed := w.checks[name]
		r.unchecked = w.checks != nil && r.report != nil && r.report.Agent && (!agreed || r.report.Checked < number)
	}
	w.mu.Unlock()
	keepToDataset(w.options.Dataset, records)
	v := newView(roster, records)
	// A node that has said goodbye is shown only if it is a get that was done with the fleet's job.
	var shown []peerRecord
	for i, r := range records {
		if !r.left || v.Peers[i].State == Left {
			shown = append(shown, r)
		}
	}
	if len(shown) < len(records) {
		v = newView(roster, shown)
	}
	return v
}

// every is the least time between questions to one node. The lock is held.
func (w *Watcher) every() time.Duration {
	return max(min(w.options.Every, cmp.Or(w.waitGap, w.options.Every)), perNode*time.Duration(len(w.followers)))
}

// askMembers asks those that are due, and returns the answers that are worth waiting for.
func (w *Watcher) askMembers() (answers []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.peers {
		answers = w.askIfDue(answers, question{w.identity, mesh.Member(i), w.fast, true, byMember}, &w.peers[i], &w.asking[i], w.every())
	}
	return answers
}

// A question says how one node is to be asked.
type question struct {
	as    *fleet.Identity
	to    mesh.Target
	lane  chan struct{} // unless the node is slow
	whole bool          // it is asked for all the followers that it has met
	word  source        // what its word for those is worth
}

// askIfDue asks one node, unless it has been within gap, and appends its answer if that is worth waiting for.
// The lock is held, and guards record and asking.
func (w *Watcher) askIfDue(answers []chan struct{}, q question, record *peerRecord, asking *chan struct{}, gap time.Duration) []chan struct{} {
	if p := *record; *asking == nil && time.Since(p.asked) >= gap && w.ctx.Err() == nil {
		*asking = make(chan struct{})
		w.askers.Go(func() {
			met := w.update(q, &p)
			w.mu.Lock()
			defer w.mu.Unlock()
			w.hearOf(met, q.word)
			w.roll.learn(&p)
			close(*asking)
			*record, *asking = p, nil
		})
	}
	if *asking != nil && !record.slow {
		answers = append(answers, *asking)
	}
	return answers
}

// update asks a node for its report, and returns the followers that it has met.
func (w *Watcher) update(q question, p *peerRecord) (met []string) {
	if p.slow && q.lane != w.hearsay {
		q.lane = w.slow
	}
	q.lane <- struct{}{}
	defer func() { <-q.lane }()
	p.asked = time.Now()
	var report *Report
	callee, err := w.call(w.ctx, q.as, q.to, mesh.StatusProtocol, func(conn *tls.Conn) (err error) {
		report, err = readReport(conn)
		return err
	})
	p.slow = time.Since(p.asked) > min(prompt, w.options.Timeout/2)
	p.denied = fleet.IsDenied(err)
	if p.record(report, err); err == nil {
		w.heard.Add(1)
		if p.name, p.answered = "", time.Now(); callee.Index == fleet.NoMember {
			p.name, p.issuer = callee.Name, callee.Issuer
		}
		defer func() { report.Met = nil }() // it would be most of a Watcher's memory
		if report.Agent {
			var asking sync.WaitGroup
			defer asking.Wait()
			asking.Go(func() { w.askForCheck(q, callee.Name) })
		}
	}
	return append(w.readRoll(q, p), w.metBy(q, p)...)
}

// call makes one request, and says who answered it.
func (w *Watcher) call(ctx context.Context, as *fleet.Identity, to mesh.Target, purpose string, talk func(*tls.Conn) error) (fleet.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, w.options.Timeout)
	defer cancel()
	call := mesh.NewCall(as, to, purpose)
	err := call.Request(ctx, w.dialer, w.options.Dataset, talk)
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	switch {
	case err != nil && ctx.Err() != nil, errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		err = fmt.Errorf("no answer in %v", w.options.Timeout)
	case fromSystem:
		err = errno // "connection refused" says it all
	}
	return *call.Callee, err
}

func (p *peerRecord) record(r *Report, err error) {
	if p.err = err; err != nil {
		return
	}
	switch {
	case p.report == nil || p.report.Job != r.Job || p.report.Seconds > r.Seconds: // a new run
		p.older, p.old = &Report{Held: r.Resumed}, r
	case r.Seconds-p.old.Seconds >= rateSpan.Seconds():
		p.older, p.old = p.old, r
	}
	p.report = r
}

// rate is in bytes a second, by the peer's own clock.
func (p *peerRecord) rate() float64 {
	return float64(max(p.report.Held-p.older.Held, 0)) / max(p.report.Seconds-p.older.Seconds, 0.1)
}

// short is enough of a hash to tell it from others, and what job.String shows.
func short(h dataset.Hash) string { return hex.EncodeToString(h[:4]) }
