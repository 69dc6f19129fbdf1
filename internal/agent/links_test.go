package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"
)

// Whoever may write to the agent's folder can put a link in the place of versions, which could lead to another agent's.
func TestALinkInThePlaceOfVersionsIsFollowedOnlyIfItIsTheOperators(t *testing.T) {
	v := version{1, "0123456789ab", "01234567"}
	// writes reports whether a sync would write where the link leads.
	writes := func(s *versions, elsewhere string) bool {
		if lock, err := state.Lock(nil, s.path(v)); err == nil {
			lock.Close()
		}
		names, _ := os.ReadDir(elsewhere)
		return len(names) > 0
	}
	link := func(t *testing.T, dir string) (elsewhere string) {
		elsewhere = t.TempDir()
		if err := os.Symlink(elsewhere, filepath.Join(dir, versionsDir)); err != nil {
			t.Fatal(err)
		}
		return elsewhere
	}
	open := func(t *testing.T, dir string) *versions {
		s, err := openVersions(t.Context(), dir, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.close)
		return s
	}
	t.Run("made while the agent runs", func(t *testing.T) {
		dir := t.TempDir()
		if s := open(t, dir); writes(s, link(t, dir)) {
			t.Error("it was followed")
		}
	})
	t.Run("made by another user", func(t *testing.T) {
		dir := t.TempDir()
		link(t, dir)
		if os.Lchown(filepath.Join(dir, versionsDir), os.Geteuid()+1, -1) != nil {
			t.Skip("only root can give a link away")
		}
		if _, err := openVersions(t.Context(), dir, slog.Default()); err == nil {
			t.Error("it was accepted")
		}
	})
	t.Run("made by the operator", func(t *testing.T) {
		dir := t.TempDir()
		if elsewhere := link(t, dir); !writes(open(t, dir), elsewhere) {
			t.Error("it was not followed")
		}
	})
}
