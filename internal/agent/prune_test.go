package agent

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

func TestTheLatestPruningDecidesOnASlowHooksVersion(t *testing.T) {
	for switches, kept := range map[string]bool{"abc": false, "abca": true, "abcad": true, "abcade": false} {
		t.Run(switches, func(t *testing.T) {
			s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
			if err != nil {
				t.Fatal(err)
			}
			defer s.close()
			a := &agent{Config: Config{Keep: 2, Log: slog.Default()}, versions: s, hook: &hook{versions: s}}
			var hooked version
			for i, release := range switches {
				v := version{int(release-'a') + 1, strings.Repeat(string(release), 12), "01234567"}
				err := os.MkdirAll(s.path(v), 0o755)
				lock, locking := state.Lock(nil, s.path(v)) // which makes its state folder
				if err := errors.Join(err, locking, s.setCurrent(v, likeness{})); err != nil {
					t.Fatal(err)
				}
				lock.Close()
				if a.prune(t.Context(), v, true, store.Policy{}); i == 0 {
					hooked = a.hook.pinCurrent()
				}
			}
			if a.hook.unpin(); gone(s.path(hooked)) == kept || a.hook.hasExpired(hooked) == kept {
				t.Errorf("it should be kept: %t, but is gone: %t, and has expired: %t", kept, gone(s.path(hooked)), a.hook.hasExpired(hooked))
			}
		})
	}
}

func TestAReturningReleaseIsNeverShownFromAFolderThatIsBeingPruned(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, begun := range []bool{false, true} {
		s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
		must(err)
		defer s.close()
		j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}, Files: []dataset.File{{Name: "db", Version: "1"}}})
		must(err)
		kept, working := versionOf(1, j), versionOf(3, j)
		for _, v := range []version{kept, working} {
			st, _, err := depot.OpenStore(s.path(v), j, depot.Policy{})
			must(err)
			must(errors.Join(st.Publish(), st.Close()))
		}
		s.note(kept, version{}, likeness{})
		h, shown := &hook{versions: s, pinned: kept, log: slog.Default()}, version{}
		choose := func(now bool) {
			if now {
				shown, err = s.finish(t.Context(), working, version{}, s.digest(t.Context(), kept), store.Policy{}, h)
				must(err)
			}
		}
		h.deferPruning(kept, func() {
			choose(begun)
			must(s.remove(t.Context(), kept, store.Policy{}))
		})
		choose(!begun)
		if h.unpin(); gone(s.path(shown)) || (shown == working) != begun {
			t.Errorf("pruning had begun: %t; it chose %s, which is gone: %t", begun, shown, gone(s.path(shown)))
		}
	}
}
