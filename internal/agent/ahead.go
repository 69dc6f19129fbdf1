package agent

import (
	"context"
	"iter"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/nudge"
	"mete/internal/readback"
	"mete/internal/source"
	"mete/internal/store"
)

// readAhead begins the next job's last pass, with the files of the version in use that the job will have by hard links. Call the result once that job has ended.
func (a *agent) readAhead() (end func()) {
	v := a.versions.current()
	if a.Checks == nil || v == (version{}) || !a.mayLink(v, version{}) {
		return func() {}
	}
	root := a.versions.located(v)
	return a.Checks.ReadAhead(disk.OS, root, func(largest int64) iter.Seq2[dataset.File, bool] {
		return store.SharedFiles(root, largest, readback.LeastAhead)
	})
}

// longestHandOver is how long a look's read-ahead goes on if the sync that has been begun does not take it, as when that waits for an upload.
const longestHandOver = time.Second

// handOverEarlyRead follows each look. began says whether that has begun a sync.
func (a *agent) handOverEarlyRead(began bool) {
	if end := a.endEarlyRead; end == nil {
		return
	} else if a.endEarlyRead = nil; began {
		time.AfterFunc(longestHandOver, end)
	} else {
		end()
	}
}

// foresee notes the signs that a look has found, before it lists the release. If they are new, then what need not wait
// for the list begins: other agents hear of an order that this one has first-hand, and the read-ahead starts.
// A list with no seal takes so long that those reads would lapse.
func (a *agent) foresee(ctx context.Context, s *observation, signs []source.Page) {
	last := a.seen
	if s.signs = signs; last == nil || slices.Equal(last.signs, signs) {
		return
	}
	if a.urged && a.ordered {
		a.notifier.tell(ctx, nudge.Fanout, nudge.Ordered)
	}
	if last.listing.Seal != nil && !s.peer.Rehash && a.isInPlace() {
		a.endEarlyRead = a.readAhead()
	}
}
