package agent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/store"
)

func TestWhatLiesBesideAPrunedFileIsDeletedOrNamed(t *testing.T) {
	for _, deleteForeign := range []bool{false, true} {
		s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		if err := os.MkdirAll(s.locked(), 0o755); err != nil {
			t.Fatal(err)
		}
		v, other := version{1, "0123456789ab", "01234567"}, version{2, "0123456789ab", "01234567"}
		aside := s.path(v) + store.AsideInfix + "1"
		for _, name := range []string{s.path(v), s.path(v) + ".fai", s.path(other) + ".fai", aside} {
			if err := os.WriteFile(name, nil, 0o644); err != nil {
				t.Fatal(err)
			}
		}
		named := false
		err = s.remove(t.Context(), v, store.Policy{DeleteForeign: deleteForeign, SetAside: func(path string, _ []string) { named = named || path == s.path(v)+".fai" }})
		if _, gone := os.Lstat(s.path(v) + ".fai"); err != nil || (gone != nil) != deleteForeign || named == deleteForeign {
			t.Errorf("with --delete-foreign=%t its index is gone: %t, and named: %t (%v)", deleteForeign, gone != nil, named, err)
		}
		for _, kept := range []string{s.path(other) + ".fai", aside} {
			if _, err := os.Lstat(kept); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAnAgentGoesOnWhereItsVersionsLinkIsTurnedTo(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, versionsDir)
	if err := os.Symlink(t.TempDir(), link); err != nil {
		t.Fatal(err)
	}
	s, err := openVersions(t.Context(), dir, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := errors.Join(s.rejoin(t.Context(), slog.Default()), os.Remove(link), os.Symlink(t.TempDir(), link)); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "moved-link-dangles-current", s.rejoin(t.Context(), slog.Default()))
}

// The agent died before it had switched to the second version, and the third found the disk full.
func TestAVersionThatWasNeverSwitchedToStaysUntilItIsInheritedFrom(t *testing.T) {
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	old, inUse := version{1, "aaaaaaaaaaaa", "01234567"}, version{2, "bbbbbbbbbbbb", "01234567"}
	unswitched, working := version{3, "cccccccccccc", "01234567"}, version{4, "dddddddddddd", "01234567"}
	for _, v := range []version{old, inUse, unswitched} {
		if err := os.MkdirAll(s.path(v), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.show(choiceOf(inUse)); err != nil {
		t.Fatal(err)
	}
	for _, inherited := range []bool{false, true} {
		want := []version{old}
		if inherited {
			want = []version{unswitched, old}
		}
		if expired, err := s.surplus(t.Context(), 1, working, inherited); err != nil || !slices.Equal(expired, want) {
			t.Errorf("with inherited %t, it prunes %v (%v)", inherited, expired, err)
		}
	}
}

func TestTheVersionOfAnEarlierAgentsHookIsNotPruned(t *testing.T) {
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	hooked, inUse := version{1, "aaaaaaaaaaaa", "01234567"}, version{2, "bbbbbbbbbbbb", "01234567"}
	if err := errors.Join(os.MkdirAll(s.path(hooked), 0o755), os.MkdirAll(s.path(inUse), 0o755), s.show(choiceOf(inUse))); err != nil {
		t.Fatal(err)
	}
	endHook := background(t.Context(), func(ctx context.Context) {
		runGuarded(ctx, `touch "$1/begun"; sleep 600`, s.path(hooked), s.locked(), slog.Default())
	})
	for gone(filepath.Join(s.path(hooked), "begun")) {
		time.Sleep(10 * time.Millisecond)
	}
	a := pruner(s, 1)
	a.working = inUse
	if a.prune(t.Context(), true); gone(s.path(hooked)) {
		t.Error("it was pruned under the hook")
	}
	for endHook(); s.hookIsIn(hooked); {
		time.Sleep(10 * time.Millisecond)
	}
	if a.prune(t.Context(), true); !gone(s.path(hooked)) {
		t.Error("it outlasts the hook")
	}
}

// It changes the whole process's limit, and so must not be parallel.
func TestAnAgentThatRanOutOfDescriptorsGoesOn(t *testing.T) {
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	var limit syscall.Rlimit
	if err := errors.Join(err, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	during := errors.Join(s.rejoin(t.Context(), slog.Default()), s.check())
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(during, syscall.EMFILE) || errors.Is(during, errAway) {
		t.Errorf("with no descriptors: %v", during)
	}
	if err := s.rejoin(t.Context(), slog.Default()); err != nil {
		t.Errorf("afterwards: %v", err)
	}
}

func TestAnAgentThatCouldNotTakeItsLockBackTriesAgain(t *testing.T) {
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	state.Forfeit(s.lock)
	other, err := state.LockFile.Lock(s.locked())
	if err != nil || s.rejoin(t.Context(), slog.Default()) == nil {
		t.Fatalf("it has not met the other lock (%v)", err)
	}
	other.Close()
	if err := s.rejoin(t.Context(), slog.Default()); err != nil {
		t.Error(err)
	}
}
