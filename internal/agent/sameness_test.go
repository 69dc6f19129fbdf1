package agent

import (
	"context"
	"errors"
	"testing"

	"mete/internal/event"
	"mete/internal/node"
)

// In a burst of releases, a copy may be finished and then overtaken before its switch. The next switch must not wait for it to be read.
func TestPruningReadsNoVersionThatWasNeverInUse(t *testing.T) {
	a := loneAgent(t, func(cfg node.Config) (*node.Node, func(), error) {
		n, err := node.New(cfg)
		return n, func() {}, err
	})
	ctx, overtake := context.WithCancel(t.Context())
	defer overtake()
	a.Report = func(e event.Event) {
		if e.Event == event.Done {
			overtake()
		}
	}
	s, err := a.observe(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	overtaken := &target{agent: a, release: s}
	err = overtaken.attempt(ctx, s.peer)
	v := overtaken.working
	if gone(a.versions.path(v)) || a.versions.hasNote(v, digestNote) {
		t.Fatalf("the version is not finished, or has been switched to: %v", err)
	}
	next := showEmpty(t, a.versions, v.serial+1)
	err = digestNote.Write(a.versions.path(next), []byte("another"))
	surplus, failure := a.versions.surplus(t.Context(), 1, next, true)
	if err := errors.Join(err, failure); err != nil || len(surplus) != 1 || surplus[0] != v {
		t.Errorf("%v are surplus: %v", surplus, err)
	}
	if a.versions.hasNote(v, digestNote) {
		t.Error("the version was read for its digest")
	}
}
