package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// RefreshEvery is how soon a running node heeds a new roster, a renewed certificate or an expiry.
	RefreshEvery = 5 * time.Second
	// warnEvery is the least time between two warnings of one kind, so that callers cannot fill the log.
	warnEvery = 10 * time.Minute
	// troubleLife is longer than a node that has no link waits between calls.
	troubleLife = 2 * time.Minute
)

// Access follows who may connect now, and with which certificate this node introduces itself.
// A job numbers its members by the roster that it began with, and may last for hours. Admission cannot wait for it to end.
//
// A nil Access never changes.
type Access struct {
	files      Files
	instance   [][]byte // see certificate
	roster     atomic.Pointer[Roster]
	credential atomic.Pointer[Credential] // nil at a member
	newcomer   atomic.Pointer[Roster]     // see HeardNewcomer
	enrolled   atomic.Pointer[keySet]
	log        atomic.Pointer[slog.Logger]

	refreshing sync.Mutex // held across a read, so that older files never follow newer ones

	mu       sync.Mutex
	sessions map[*session]struct{}
	warned   map[string]time.Time
	trouble  string // the last refusal that kept this node from another
	troubled time.Time
}

// Files reads the operator's files. Access calls each again and again.
type Files struct {
	Roster     func() (*Roster, error)
	Credential func() (*Credential, error) // nil at a member
	OnlyViews  bool                        // the node only asks for status, so a viewer's certificate will do
}

// A session is one connection with an admitted node.
type session struct {
	node   Node
	judged *Roster // the last that was found to admit the node
	end    func()
}

// NewAccess reads the files once. It fails if they would not let this node in.
func NewAccess(files Files) (*Access, error) {
	a := &Access{files: files, instance: [][]byte{[]byte(rand.Text())}, sessions: map[*session]struct{}{}, warned: map[string]time.Time{}}
	r, err := files.Roster()
	if err != nil {
		return nil, err
	}
	if a.roster.Store(r); files.Credential == nil {
		return a, nil
	}
	c, err := files.Credential()
	if err != nil {
		return nil, err
	}
	a.credential.Store(c)
	return a, c.check(r, files.OnlyViews)
}

// Identity returns this node's identity in a job whose members are r's. key is nil if it is no member.
func (a *Access) Identity(r *Roster, key ed25519.PrivateKey) (*Identity, error) {
	if key == nil {
		return &Identity{Self: NoMember, roster: r, access: a}, nil
	}
	id, err := NewIdentity(r, key)
	if err == nil {
		id.access = a
	}
	return id, err
}

// Roster returns the latest roster that could be read.
func (a *Access) Roster() *Roster { return a.roster.Load() }

// HeardNewcomer reports whether a caller has been turned away that is on r, but was not on the roster of the job.
func (a *Access) HeardNewcomer(r *Roster) bool { return a.newcomer.Load() == r }

// Retired reports whether a member's key is missing from the latest roster. key is nil if this node is no member.
func (a *Access) Retired(key ed25519.PrivateKey) bool {
	return key != nil && !a.Enrolled(key.Public().(ed25519.PublicKey))
}

// Enrolled reports whether a member's public key is still on the latest roster.
func (a *Access) Enrolled(key ed25519.PublicKey) bool {
	if a == nil {
		return true
	}
	r, known := a.Roster(), a.enrolled.Load()
	if known == nil || known.roster != r {
		known = &keySet{r, make(map[string]bool, len(r.Peers))}
		for _, p := range r.Peers {
			known.keys[string(p.Key)] = true
		}
		a.enrolled.Store(known)
	}
	return known.keys[string(key)]
}

// A keySet spares a search of the roster for each signature.
type keySet struct {
	roster *Roster
	keys   map[string]bool
}

// Follow calls Refresh at intervals, and logs refusals, until stop is called.
func (a *Access) Follow(every time.Duration, log *slog.Logger) (stop func()) {
	if a == nil {
		return func() {}
	}
	a.log.Store(log)
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		for tick := time.Tick(every); ; a.Refresh() {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
		}
	})
	return func() {
		cancel()
		following.Wait()
	}
}

// Refresh reads the files again, and ends the connections of nodes that are no longer admitted.
// If a file cannot be read, as while it is being replaced, the last good one stays in use.
func (a *Access) Refresh() {
	if a == nil {
		return
	}
	a.refreshing.Lock()
	defer a.refreshing.Unlock()
	if r, err := a.files.Roster(); err == nil {
		a.roster.Store(r)
	} else {
		a.warn("cannot read the roster again, so the last one stays in use", err)
	}
	if a.files.Credential != nil {
		a.renew()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for s := range a.sessions {
		if !a.stillAdmits(s) {
			s.end()
			delete(a.sessions, s)
		}
	}
}

// renew takes up a new certificate, unless the fleet would refuse it.
func (a *Access) renew() {
	c, err := a.files.Credential()
	if err == nil {
		err = c.check(a.Roster(), a.files.OnlyViews)
	}
	if err != nil {
		a.warn("other nodes may refuse this one", err)
		a.setTrouble(err)
		return
	}
	a.credential.Store(c)
}

// stillAdmits verifies a chain again only if the roster is new to the session.
func (a *Access) stillAdmits(s *session) bool {
	r, n := a.Roster(), s.node
	known := s.judged == r
	s.judged = r
	switch {
	case n.Index != NoMember:
		return known || slices.ContainsFunc(r.Peers, func(p Peer) bool { return p.Key.Equal(n.Key) })
	case known:
		return !time.Now().After(n.expires)
	}
	now, err := r.admit(n.chain, n.usage, time.Now())
	return err == nil && (n.Viewer || !now.Viewer)
}

// warn logs a message, unless it has lately done so for the same kind of cause.
func (a *Access) warn(message string, cause error, args ...any) {
	kind := message
	if i := slices.IndexFunc(refusals, func(r error) bool { return errors.Is(cause, r) }); i >= 0 {
		kind += refusals[i].Error()
	}
	a.mu.Lock()
	last, log := a.warned[kind], a.log.Load()
	due := log != nil && (last.IsZero() || time.Since(last) >= warnEvery)
	if due {
		a.warned[kind] = time.Now()
	}
	a.mu.Unlock()
	if due {
		log.Warn(message, append(args, "why", cause.Error())...)
	}
}

func (a *Access) setTrouble(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.trouble, a.troubled = err.Error(), time.Now()
}

// Trouble describes the last refusal that kept this node from another, if there has been one lately.
func (a *Access) Trouble() string {
	if a == nil {
		return ""
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.troubled) > troubleLife {
		return ""
	}
	return a.trouble
}
