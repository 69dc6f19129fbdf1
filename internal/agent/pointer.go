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
		} else if err := known.order.Note(); err != nil { // a full disk must not keep a sync from making room
			a.Log.Warn(err.Error())
		}
		known.servedOld.Store(nil)
		return p, nil
	}
	return r
}

// A pointerSign lets a watcher check the pointer, as the page manifestSign.
type pointerSign struct{ repo.Reader }

func (s pointerSign) Peek(ctx context.Context, _ source.Page) (dataset.Hash, error) {
	p, err := s.Pointer(ctx)
	if source.Fatal(err) { // it counts as absent, and the look says why
		return dataset.Hash{}, nil
	} else if err != nil {
		return dataset.Hash{}, err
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

// listRelease is list for a repository. It reads the pointer, and the seal of the release that is due.
func (a *agent) listRelease(ctx context.Context, s *observation, r repo.Reader, name string) error {
	r, sign := a.keepingOrder(r, name), manifestSign
	err := source.Retry(ctx, a.retrying, func() error {
		p, err := r.Pointer(ctx)
		if err != nil {
			return err
		} else if sign.Sum = signOf(p); name == repo.Current && p.Named() != nil {
			s.named, err = a.pick(p, s.peer)
		} else {
			s.named.Release, err = r.Find(ctx, p, name)
		}
		return err
	})
	a.setWatcher(watch.New(pointerSign{r}, a.pace(), []source.Page{sign}, nil, time.Now()))
	if err != nil {
		return err
	} else if err := a.versions.checkName(s.named.Release); err != nil {
		if err.Error() != a.complaint {
			a.Report(event.Event{Event: event.Failed, Reason: err.Error()})
		}
		return untilChanged{err}
	}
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
