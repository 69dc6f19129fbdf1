package agent

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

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
				if err := errors.Join(err, locking, s.setCurrent(v)); err != nil {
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
