package agent

import (
	"errors"
	"slices"
	"sync/atomic"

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
		var opened atomic.Int64
		copies[table] = func() (lend.Copy, error) {
			first := int(opened.Add(1)-1) % len(versions)
			return a.openForLoans(slices.Concat(versions[first:], versions[:first]))
		}
	}
	a.lender.Keep(copies)
}

// openForLoans opens the first whole version among some that share a table, or else the first of any selection.
func (a *agent) openForLoans(versions []version) (partial lend.Copy, failure error) {
	for _, v := range versions {
		c, err := replica.OpenLending(a.versions.path(v), func() {
			if !a.hook.took(v) && !gone(a.versions.path(v)) { // it may have been pruned, or its disk may be away
				a.versions.verdicts.condemn(v, rotten)
			}
		})
		if err != nil {
			failure = errors.Join(failure, err)
		} else if c.Whole() {
			return c, nil
		} else if partial == nil {
			partial = c
		}
	}
	if partial == nil {
		return nil, failure
	} else if len(versions) > 1 {
		return lend.OneOfSeveral{Copy: partial}, nil
	}
	return partial, nil
}
