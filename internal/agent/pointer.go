package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/repo"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/status"
	"mete/internal/watch"
)

// This file follows a repository's pointer, for an agent with --release.
//
// Every move of the pointer begins a sync, even one to a release that the node keeps, so that whatever is shown has just been read back.
// During a roll-out the pointer names two releases. Every node takes the current one first and then that of the roll-out, so both have all the members.

// A namedRelease is a release of a repository, as one move of the pointer gives it to this node. It is zero for any other source.
type namedRelease struct {
	repo.Release
	move int64 // the pointer's serial; 0 if the agent was given one release by its name
	// order is the pointer's LastOrder. A pin lasts until that changes.
	order int64
	// withheld says that the node fetches and prepares the release, and does not switch to it.
	withheld bool
	// interim says that another release comes next, such as that of a roll-out.
	interim bool
	// repair says that the pointer does not give this node the release, whose job only repairs the version in use.
	repair bool
	// other is the second release that the pointer names, if any.
	other string
	// to is the glob of the roll-out, if this is its release.
	to string
}

// described returns the release as 'mete status' shows it.
func (n namedRelease) described() status.Release {
	r := status.Release{Name: n.Name, Time: n.Time, Digest: n.Digest, Move: n.move, To: n.to}
	if n.to != "" {
		r.Current = n.other
	}
	return r
}

func (n namedRelease) same(o namedRelease) bool {
	n.Time, o.Time = time.Time{}, time.Time{} // which has a zone, and so cannot be compared by ==
	return n == o
}

// pointers is what the agent remembers of a repository.
type pointers struct {
	order     resolve.PointerOrder
	servedOld atomic.Pointer[string] // the warning, while the vault serves an older pointer
	// moved is what a check has just found, until the look that it brings on takes it, or the main loop waits.
	moved *checkedPointer
}

// A checkedPointer was read after so many requests for a look; see freshness.
type checkedPointer struct {
	*repo.Pointer
	asked int64
}

// answersNext returns the number of the last request for a look that the next look will answer.
func (a *agent) answersNext() int64 {
	if moved := a.pointers.moved; moved != nil {
		return moved.asked
	}
	return a.freshness.asked.Load()
}

// doubtPointer comes before a check that somebody has asked for, and that so must not rest on a time and a size.
func (a *agent) doubtPointer() {
	if r, _, ok := repo.Of(a.source); ok {
		r.Doubt()
	}
}

// vouchByPointer answers the requests for a look by one check of the pointer, if a look could find nothing else. It reports whether it has.
func (a *agent) vouchByPointer(ctx context.Context) bool {
	f := &a.freshness
	asked := f.asked.Load()
	if _, _, ok := repo.Of(a.source); !ok || !a.due.IsZero() || a.complaint != "" || a.seen == nil || !a.seen.same(a.syncing) ||
		a.terms.Manifests.Checksums != "" || f.answered.Load() < f.needed.Load() || a.filesChanged(ctx) {
		return false
	}
	if a.doubtPointer(); a.noticed(ctx, func() (bool, error) { return a.watcher.CheckSigns(ctx) }) || a.unanswered || f.answered.Load() < f.needed.Load() {
		return false
	}
	f.answered.Store(asked)
	return true
}

func (p *pointers) oldWarning() string { return *cmp.Or(p.servedOld.Load(), new("")) }

// keepingOrder returns a reader that goes by the latest pointer that this agent's folder has followed, since a cache may serve an older one.
func (a *agent) keepingOrder(r repo.Reader, name string) repo.Reader {
	known := &a.pointers
	if known.order.Address = a.Address; name == repo.Current {
		known.order.Home = a.versions.locked()
	}
	r.Admit = func(served *repo.Pointer) (*repo.Pointer, error) {
		p, err := known.order.Admit(served, a.terms.Allow)
		if errors.Is(err, resolve.ErrOldPointer) {
			if known.servedOld.Swap(new(err.Error())) == nil {
				a.Log.Warn(err.Error(), "served", served.Serial, "following", p.Serial)
			}
			return p, nil
		} else if err != nil {
			return nil, err
		}
		known.servedOld.Store(nil)
		return p, nil
	}
	return r
}

// A pointerSign lets a watcher check the pointer, as the page manifestSign.
type pointerSign struct {
	repo.Reader
	agent *agent
}

func (s pointerSign) Peek(ctx context.Context, last source.Page) (dataset.Hash, error) {
	asked := s.agent.freshness.asked.Load()
	p, err := s.Pointer(ctx)
	if source.Fatal(err) { // it counts as absent, and the look says why
		return dataset.Hash{}, nil
	} else if err != nil {
		return dataset.Hash{}, err
	} else if signOf(p) != last.Sum {
		s.agent.pointers.moved = &checkedPointer{p, asked}
	}
	return signOf(p), nil
}

func signOf(p *repo.Pointer) dataset.Hash {
	sign := fmt.Append(nil, p.Serial)
	for _, r := range p.Named() {
		sign = fmt.Append(sign, " ", r.Name, " ", r.Seal)
	}
	return sha256.Sum256(sign)
}

// currentPointer reads the pointer for a look, unless a check has done so this moment.
func (a *agent) currentPointer(ctx context.Context, r repo.Reader) (*repo.Pointer, error) {
	if moved := a.pointers.moved; moved != nil {
		a.pointers.moved = nil
		return moved.Pointer, nil
	}
	r.Doubt()
	return r.Pointer(ctx)
}

// listRelease is list for a repository. It reads the pointer, and the seal of the release that is due.
func (a *agent) listRelease(ctx context.Context, s *observation, r repo.Reader, name string) error {
	r, sign := a.keepingOrder(r, name), manifestSign
	s.terms.ForRelease(a.source).Recall(ctx, a.versions.locked())
	err := source.Retry(ctx, a.retrying, func() error {
		p, err := a.currentPointer(ctx, r)
		if err != nil {
			return err
		} else if sign.Sum = signOf(p); name == repo.Current && p.Named() != nil {
			s.named, err = a.pick(p, s.peer)
		} else {
			s.named.Release, err = r.Find(ctx, p, name)
		}
		return err
	})
	defer background(ctx, func(context.Context) { // beside the reads of the seal, and before anything follows the pointer
		if err := a.pointers.order.Note(); err != nil { // a full disk must not keep a sync from making room
			a.Log.Warn(err.Error())
		}
	})()
	a.setWatcher(watch.New(pointerSign{r, a}, a.pace(), []source.Page{sign}, nil, time.Now()))
	if err != nil {
		if source.Fatal(err) {
			s.terms.ForRelease(a.source).Suspect(ctx, a.versions.locked())
		}
		return err
	} else if err := a.versions.checkName(s.named.Release); err != nil {
		if err.Error() != a.complaint {
			a.Report(event.Event{Event: event.Failed, Reason: err.Error()})
		}
		return untilChanged{err}
	}
	a.foresee(ctx, s, []source.Page{sign})
	s.useSource(s.peer.Source)
	l, err := resolve.Release(source.WithOnRetry(ctx, a.retries), s.peer.Source, a.versions.billed(s.terms), a.versions.locked(), a.Log)
	s.setListing(l)
	return err
}

// useSource points an observation at a vault that has just been opened. Under --release it reads one release there, wherever the pointer goes.
func (s *observation) useSource(vault source.Source) {
	if r, _, ok := repo.Of(vault); ok {
		vault = r.Source(s.named.Release)
		s.terms = s.terms.ForRelease(vault)
	}
	s.peer.Source = vault
}

// nodeName returns what a roll-out's glob is matched with: the node's name on the roster, or else its host name.
func nodeName(peer node.Config) (string, error) {
	_, alone := peer.Network.Transport.(mesh.Offline)
	if id, err := peer.Identity(); err == nil && id.Self >= 0 && id.Self < len(peer.Roster.Peers) && !alone {
		return peer.Roster.Peers[id.Self].Name, nil
	}
	return os.Hostname()
}
