package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/state"
)

func TestAnAgentGoesOnBesideAStateFolderThatHasLostAllItsRecords(t *testing.T) {
	killed := errors.New("killed in mid-sync")
	a := loneAgent(t, func(node.Config) (*node.Node, func(), error) { return nil, nil, killed })
	a.hook = startHook(t.Context(), "", a.versions, a.Log, a.makeRoom)
	defer a.hook.stop()
	s, err := a.observe(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := (&target{agent: a, release: s}).attempt(t.Context(), s.peer); !errors.Is(err, killed) {
		t.Fatal(err)
	}
	lost := a.versions.latest()
	dir := state.Dir(a.versions.path(lost))
	left := filepath.Join(state.Stage.In(dir), "a")
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Dir(left), 0o700), os.WriteFile(left, []byte("anyone's"), 0o600)); err != nil {
		t.Fatal(err)
	}

	a.Start = func(cfg node.Config) (*node.Node, func(), error) {
		n, err := node.New(cfg)
		return n, func() {}, err
	}
	for range 2 { // the second attempt finds it among the older versions
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		a.Report = func(e event.Event) {
			if e.Event == event.Switched {
				stop()
			}
		}
		if err := (&target{agent: a, release: s}).attempt(ctx, s.peer); ctx.Err() == nil {
			t.Fatalf("the sync ended with %v", err)
		}
		if got, err := os.ReadFile(filepath.Join(a.Dir, Current, "a")); string(got) != "x" || a.versions.current().serial != lost.serial+1 {
			t.Errorf("%s holds %q (%v)", a.versions.current(), got, err)
		}
		names, _ := os.ReadDir(dir)
		if got, err := os.ReadFile(left); string(got) != "anyone's" || len(names) != 1 {
			t.Errorf("the folder was not left alone: it has %v, and its file %q (%v)", names, got, err)
		}
	}
}
