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
	"slices"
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
	laneWidth = 512              // questions at once, in each lane
	prompt    = time.Second      // a peer that takes longer is next asked in the slow lane
	maxRounds = 8                // of following the names in answers, in one Refresh
	rateSpan  = 15 * time.Second // a peer's rate is taken over one to two of these
)

// FreshProtocol is mesh.StatusProtocol, but an agent that is asked with its own key also checks the vault.
const FreshProtocol = "mete-status-fresh"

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
	// Fresh has the agent whose key is used check the vault once, so that the View shows whether a newer version is due.
	Fresh bool
}

// A Watcher keeps the latest report of every peer. It asks only when it is
// refreshed, so a page that nobody looks at costs the fleet nothing.
type Watcher struct {
	options  Options
	roster   *fleet.Roster
	identity *fleet.Identity
	network  mesh.Network
	dialer   proxy.ContextDialer
	// Peers that hang have a lane of their own, where they hold up only each other. So do followers.
	fast, slow, open chan struct{}

	ctx       context.Context
	cancel    context.CancelFunc
	askers    sync.WaitGroup
	freshened atomic.Bool // see freshenAt

	mu        sync.Mutex
	peers     []peerRecord
	asking    []chan struct{}      // for each peer, nil or closed by its answer
	followers map[string]*follower // by address
}

// A peerRecord is what a Watcher knows of one peer.
type peerRecord struct {
	report  *Report // the latest; nil if there has been none
	err     error   // of the latest question
	asked   time.Time
	slow    bool
	reached bool // it has taken some question
	// Earlier reports of the same run, against which its rate is taken.
	older, old *Report

	name, address string // of a node that is not on the roster, once it has answered
	answered      time.Time
	listed        time.Time // when it was last asked for its directory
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
	w := &Watcher{options: o, roster: roster, identity: identity, network: network, dialer: dialer, followers: map[string]*follower{},
		fast: make(chan struct{}, laneWidth), slow: make(chan struct{}, laneWidth), open: make(chan struct{}, laneWidth),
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

// Refresh asks every node that is due, and those that the answers name. It returns the View once all
// have answered or failed, or ctx has ended. Answers that come later go into the next.
func (w *Watcher) Refresh(ctx context.Context) *View {
	joined, _ := w.network.JoinAddresses(ctx) // a name that has no address is then called in vain
	w.freshenAt(joined)
	w.mu.Lock()
	w.hearOf(joined, false)
	w.hearOf(joined[:min(len(joined), maxMet)], true)
	w.mu.Unlock()
	for round := range maxRounds {
		for _, answered := range w.askDue(round > 0) {
			select {
			case <-answered:
			case <-ctx.Done():
			}
		}
	}
	w.mu.Lock()
	records := slices.Concat(w.peers, w.followerRecords())
	w.mu.Unlock()
	return newView(w.roster, records)
}

// every is the least time between questions to one node. The lock is held.
func (w *Watcher) every() time.Duration {
	return max(w.options.Every, perNode*time.Duration(len(w.followers)))
}

// askDue returns the answers that are worth waiting for. With onlyNew, it asks only followers that have never been asked.
func (w *Watcher) askDue(onlyNew bool) (answers []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := 0; i < len(w.peers) && !onlyNew; i++ {
		answers = w.askIfDue(answers, mesh.Member(i), &w.peers[i], &w.asking[i], w.every(), true)
	}
	return append(answers, w.askFollowers(onlyNew)...)
}

// askIfDue asks one node, unless it has been within gap, and appends its answer if that is worth waiting for.
// whole says to ask for all the followers that it has met. The lock is held, and guards record and asking.
func (w *Watcher) askIfDue(answers []chan struct{}, to mesh.Target, record *peerRecord, asking *chan struct{}, gap time.Duration, whole bool) []chan struct{} {
	if p := *record; *asking == nil && time.Since(p.asked) >= gap && w.ctx.Err() == nil {
		*asking = make(chan struct{})
		w.askers.Go(func() {
			met := w.update(to, &p, whole)
			w.mu.Lock()
			defer w.mu.Unlock()
			w.hearOf(met, false)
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
func (w *Watcher) update(to mesh.Target, p *peerRecord, whole bool) (met []string) {
	lane := w.fast
	if p.slow {
		lane = w.slow
	} else if to.Peer == fleet.NoMember {
		lane = w.open
	}
	lane <- struct{}{}
	defer func() { <-lane }()
	p.asked = time.Now()
	purpose := mesh.StatusProtocol
	if w.options.Fresh && to == mesh.Member(w.identity.Self) && !p.reached {
		purpose = FreshProtocol
	}
	var report *Report
	callee, err := w.call(to, purpose, func(conn *tls.Conn) (err error) {
		report, err = readReport(conn)
		return err
	})
	p.slow = time.Since(p.asked) > min(prompt, w.options.Timeout/2)
	if p.record(report, err); err == nil {
		if p.name, p.address, p.answered = "", to.Address, time.Now(); callee.Index == fleet.NoMember {
			p.name = callee.Name
		}
		defer func() { report.Met = nil }() // it would be most of a Watcher's memory
	}
	return w.metBy(to, p, whole)
}

// call makes one request, and says who answered it.
func (w *Watcher) call(to mesh.Target, purpose string, talk func(*tls.Conn) error) (fleet.Node, error) {
	ctx, cancel := context.WithTimeout(w.ctx, w.options.Timeout)
	defer cancel()
	call := mesh.NewCall(w.identity, to, purpose)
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
	p.err, p.reached = err, p.reached || err == nil || errors.Is(err, errNoJob)
	if err != nil {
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
