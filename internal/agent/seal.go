package agent

import (
	"context"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/resolve"
	"mete/internal/runner"
	"mete/internal/source"
)

// A sealCheck watches a seal that may change with no sign of it in its ETag: one that was refused or damaged, or whose ETag is only an mtime.
type sealCheck struct {
	strangers chan struct{} // prompts a check
	changed   chan struct{}
	stop      func()
}

// startSealCheck starts one, if a new listing's seal needs it. sign is the last of the signs.
func (a *agent) startSealCheck(ctx context.Context, l resolve.Listing, sign source.Page) {
	missed := !l.SealFile.Seal && !isManifestSign(sign) && sign.Sum != dataset.Hash{}
	if !missed && !l.SealWatch.InDoubt() {
		return
	}
	gap, longest := a.Every, a.longestSealGap()
	if l.Seal != nil { // nothing waits for another
		gap = backoff.Jitter(longest)
	}
	c := &sealCheck{strangers: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	watcher := runner.SealWatcher{Strangers: c.strangers, Routine: func() (wait time.Duration) {
		wait, gap = gap, backoff.Doubled(gap, longest, 1)
		return wait
	}}
	c.stop = background(ctx, func(ctx context.Context) {
		if watcher.Wait(ctx, l.SealWatch) {
			poke(c.changed)
		}
	})
	a.sealCheck = c
}

func (a *agent) stopSealCheck() {
	if a.sealCheck != nil {
		a.sealCheck.stop()
		a.sealCheck = nil
	}
}

// longestSealGap grows with the fleet, as a check is billed, and the first agent to find a new seal prompts the others.
func (a *agent) longestSealGap() time.Duration {
	return a.Every * time.Duration(min(max(longestBackoff, a.roster.Members()), int(maxGap/a.Every)+1))
}

// maxGap keeps a very slow pace from overflowing.
const maxGap = 365 * 24 * time.Hour

// billed has the reads of a seal count with those of the version that was begun last, and says where the earlier versions are.
func (s *versions) billed(t resolve.Terms) resolve.Terms {
	t.LastOut = func() string { return s.path(s.latest()) }
	t.Outs = func() (outs []string) {
		all, _ := s.list()
		for _, v := range all {
			outs = append(outs, s.path(v))
		}
		return outs
	}
	return t
}
