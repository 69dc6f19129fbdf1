package agent

import (
	"slices"
	"sync"

	"mete/internal/status"
)

// A standing is what an agent knows against its versions, and only until it restarts.
type standing struct {
	mu         sync.Mutex
	rejections []*rejection
	telling    sync.Mutex // keeps an older word from reaching the status after a newer one
	pinned     string     // as last told; under telling
}

func (s *standing) reject(r *rejection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rejections = append(s.rejections, r)
}

// forget lets --prepare run again on every version.
func (s *standing) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rejections = nil
}

// rejectionOf returns the latest rejection that is wanted, or nil.
func (s *standing) rejectionOf(wanted func(*rejection) bool) *rejection {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range slices.Backward(s.rejections) {
		if wanted(r) {
			return r
		}
	}
	return nil
}

// tellStatus says what Current leads to, and what is wrong with that.
func (a *agent) tellStatus() {
	a.standing.telling.Lock()
	defer a.standing.telling.Unlock()
	var shown status.Shown
	if v := a.versions.current(); a.versions.leadsTo(v) {
		shown.Release, shown.Time, shown.Digest = a.versions.describe(v)
		shown.HookFailed = a.hook.failureIn(v)
	}
	if chosen := a.versions.rejected(); chosen != (version{}) {
		shown.Pinned = a.versions.whyPinned(chosen)
	} else if gone(a.versions.link()) { // a pin ends only when the link is back
		shown.Pinned = a.standing.pinned
	}
	a.standing.pinned = shown.Pinned
	if r := a.standing.rejectionOf(func(*rejection) bool { return true }); r != nil {
		shown.Rejected = r.why
	}
	a.Status.SetShown(shown)
}
