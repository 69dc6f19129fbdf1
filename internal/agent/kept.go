package agent

import (
	"errors"

	"mete/internal/dataset"
	"mete/internal/lend"
	"mete/internal/replica"
)

// This file lends the releases that a node keeps. A loan only reads a version, so it needs no job and holds up no sync or pruning.

// offerKept tells the lender which finished versions the node has now.
func (a *agent) offerKept() {
	all, _ := a.versions.list()
	holders := map[dataset.Hash][]version{}
	for _, v := range all {
		if table := a.versions.labelOf(v).Table; table != (dataset.Hash{}) && !gone(a.versions.path(v)) {
			holders[table] = append(holders[table], v)
		}
	}
	copies := map[dataset.Hash]func() (lend.Copy, error){}
	for table, versions := range holders {
		copies[table] = func() (_ lend.Copy, failure error) {
			for _, v := range versions {
				c, err := replica.OpenLending(a.versions.path(v), func() { a.unsound.Store(v, true) })
				if err == nil {
					return c, nil
				}
				failure = errors.Join(failure, err)
			}
			return nil, failure
		}
	}
	a.lender.Keep(copies)
}

// keepsSound reports whether the node has a release ready for use, in which no loan has found damage.
func (a *agent) keepsSound(n namedRelease) bool {
	_, unsound := a.unsound.Load(a.versions.folderOf(n.Name))
	return !unsound && a.versions.keeps(n.Release)
}

// watchOther has the current release synced again if the node loses it during a roll-out. Other nodes may have nowhere else to get it.
func (t *target) watchOther() {
	named := t.release.named
	if named.other == "" || named.interim || t.askedForOther {
		return
	}
	v := t.versions.folderOf(named.other)
	if _, unsound := t.unsound.Load(v); v != (version{}) && (unsound || gone(t.versions.path(v))) {
		t.askedForOther = true
		t.freshness.ask()
	}
}
