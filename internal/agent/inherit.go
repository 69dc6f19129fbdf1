package agent

import (
	"context"
	"slices"

	"mete/internal/state"

	"mete/internal/replica"
	"mete/internal/store"
)

// This file finds what a new version takes from older copies: their bytes, owners and permissions.

// gather returns the finished versions, and has v, which is to hold a release of that name if any, take in those that were left unfinished.
// From there on a version is an output like any other.
func (a *agent) gather(ctx context.Context, all []version, v version, release string, p store.Policy) (donors []*replica.Replica, err error) {
	// A kept folder of the same data comes first, since its files can be shared.
	if at := slices.IndexFunc(all, func(other version) bool { return other != v && other.data == v.data && !gone(a.versions.path(other)) }); at > 0 {
		all = slices.Concat(all[at:at+1], all[:at], all[at+1:])
	}
	for _, other := range all {
		if other == v {
			continue
		}
		path := a.versions.path(other)
		if state.Unrecognised(path) {
			a.Log.Warn("this state folder holds none of mete's records, so it is left alone; remove it unless it is yours", "state", state.Dir(path))
			continue
		}
		if err := store.CloseGates(path, p); err != nil {
			return nil, err
		}
		r := replica.Defer(path)
		if r == nil {
			if r, err = replica.Recover(ctx, path); err != nil {
				return nil, err
			}
		}
		if r != nil && r.Finished() { // its folder may be away, and come back
			r.Linkable = a.mayLinkAs(other, v, release)
			donors = append(donors, r)
			if err := store.TakeSpared(a.versions.path(v), path); err != nil {
				return nil, err
			}
			continue
		}
		if !gone(a.versions.path(v)) && other.serial > v.serial { // a return to a kept release leaves later work for a later sync
			continue
		}
		if r != nil {
			err = r.Reclaim(ctx)
		}
		if err == nil {
			err = store.TakeIn(nil, a.versions.path(v), path, p)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(donors) > 0 || !state.Owned(a.versions.dir) {
		return donors, nil
	}
	donors, stands := a.versions.leftByGet()
	if stands {
		a.Log.Warn("this folder holds a copy that 'mete get' made; it is reused, but will not be kept up to date, so remove its files once the link is there", "link", Current)
	} else if len(donors) > 0 {
		a.Log.Warn("what an unfinished 'mete get' saved for this folder is reused; remove its state once the link is there", "state", state.Dir(a.versions.dir), "link", Current)
	}
	return donors, nil
}

// mayLink reports whether two versions may share files by hard links. A link between folders of the same data and name spreads
// no write to another release. But no version is linked under --prepare, whose writes must not reach one that is in use.
func (a *agent) mayLink(one, other version) bool {
	return a.mayLinkAs(one, other, a.versions.labelOf(other).Release.Name)
}

// mayLinkAs is mayLink for a version that has yet to be labelled with its release.
func (a *agent) mayLinkAs(one, other version, release string) bool {
	return a.PrepareCommand == "" && (a.HardLinks || one.data == other.data && a.versions.labelOf(one).Release.Name == release)
}

// leftByGet returns what 'get' has saved for this folder, and whether it has published a copy there.
// A record that cannot be read must not stop the agent, as it is none of its own.
// The jobs' data may be believed only if state.Owned says that the folder is this user's.
func (s *versions) leftByGet() (jobs []*replica.Replica, published bool) {
	jobs = replica.All(s.dir)
	return jobs, slices.ContainsFunc(jobs, func(r *replica.Replica) bool { return r.Published() })
}

// model is the version whose owners and permissions a new one takes: that in use, or else the newest that is there.
func (s *versions) model(all []version) version {
	for _, v := range append([]version{s.current()}, all...) {
		if !gone(s.path(v)) {
			return v
		}
	}
	return s.current()
}
