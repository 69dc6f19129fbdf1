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
	"syscall"
	"time"

	"golang.org/x/net/proxy"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/mesh"
)

const (
	laneWidth = 512              // questions at once, in each of the two lanes
	prompt    = time.Second      // a peer that takes longer is next asked in the slow lane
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
	// Fresh has the agent whose key is used check the vault once, so that the View shows whether a newer version is due.
	Fresh bool
}

// A Watcher keeps the latest report of every peer. It asks only when it is
// refreshed, so a page that nobody looks at costs the fleet nothing.
type Watcher struct {
	options  Options
	roster   *fleet.Roster
	identity *fleet.Identity
	dialer   proxy.ContextDialer
	// Peers that hang have a lane of their own, where they hold up only each other.
	fast, slow chan struct{}

	ctx    context.Context
	cancel context.CancelFunc
	askers sync.WaitGroup

	mu     sync.Mutex
	peers  []peerRecord
	asking []chan struct{} // for each peer, nil or closed by its answer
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
}

// NewWatcher returns a Watcher that introduces itself with a key on the roster, or else by o.Access. It must be closed.
func NewWatcher(roster *fleet.Roster, key ed25519.PrivateKey, o Options) (*Watcher, error) {
	identity, err := o.Access.Identity(roster, key)
	if err != nil {
		return nil, err
	}
	dialer, err := mesh.Network{Proxy: o.Proxy, Transport: o.Transport}.Dialer()
	if err != nil {
		return nil, err
	}
	o.Every, o.Timeout = cmp.Or(o.Every, DefaultEvery), cmp.Or(o.Timeout, DefaultTimeout)
	w := &Watcher{options: o, roster: roster, identity: identity, dialer: dialer,
		fast: make(chan struct{}, laneWidth), slow: make(chan struct{}, laneWidth),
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

// Refresh asks every peer that is due, and returns the View once all have
// answered or failed, or ctx has ended. Answers that come later go into the next.
func (w *Watcher) Refresh(ctx context.Context) *View {
	for _, answered := range w.askDue() {
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
	w.mu.Lock()
	peers := append([]peerRecord(nil), w.peers...)
	w.mu.Unlock()
	return newView(w.roster, peers)
}

// askDue returns the answers that are worth waiting for.
func (w *Watcher) askDue() (answers []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, p := range w.peers {
		if w.asking[i] == nil && time.Since(p.asked) >= w.options.Every && w.ctx.Err() == nil {
			w.asking[i] = make(chan struct{})
			w.askers.Go(func() { w.update(i, p) })
		}
		if w.asking[i] != nil && !p.slow {
			answers = append(answers, w.asking[i])
		}
	}
	return answers
}

func (w *Watcher) update(peer int, p peerRecord) {
	lane := w.fast
	if p.slow {
		lane = w.slow
	}
	lane <- struct{}{}
	p.asked = time.Now()
	purpose := mesh.StatusProtocol
	if w.options.Fresh && peer == w.identity.Self && !p.reached {
		purpose = FreshProtocol
	}
	report, err := w.ask(peer, purpose)
	<-lane
	p.slow = time.Since(p.asked) > min(prompt, w.options.Timeout/2)
	p.record(report, err)

	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.asking[peer])
	w.peers[peer], w.asking[peer] = p, nil
}

func (w *Watcher) ask(peer int, purpose string) (report *Report, err error) {
	ctx, cancel := context.WithTimeout(w.ctx, w.options.Timeout)
	defer cancel()
	defer func() {
		errno, fromSystem := errors.AsType[syscall.Errno](err)
		switch {
		case err != nil && ctx.Err() != nil, errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
			err = fmt.Errorf("no answer in %v", w.options.Timeout)
		case fromSystem:
			err = errno // "connection refused" says it all
		}
	}()
	err = mesh.NewCall(w.identity, mesh.Member(peer), purpose).Request(ctx, w.dialer, w.options.Dataset, func(conn *tls.Conn) (err error) {
		report, err = readReport(conn)
		return err
	})
	return report, err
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
