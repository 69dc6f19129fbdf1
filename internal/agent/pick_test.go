package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/repo"
)

func TestARolloutPassesOverAKeptReleaseOnlyIfThatHasNoKnownDamage(t *testing.T) {
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	v, kept := version{1, "0123456789ab", "01234567"}, namedRelease{Release: repo.Release{Name: "A"}, withheld: true}
	links := filepath.Join(s.dir, releasesDir)
	if err := errors.Join(os.MkdirAll(s.path(v), 0o755), os.MkdirAll(links, 0o755),
		os.Symlink(s.path(v), filepath.Join(links, kept.Name))); err != nil {
		t.Fatal(err)
	}
	a := &agent{versions: s}
	for found, want := range map[health]bool{unread: true, intact: true, misshapen: false, rotten: false} {
		if s.verdicts.update(v, func(d *verdict) { d.health = found }); a.keepsSound(kept) != want {
			t.Errorf("with the health %d, the release passes for sound: %t", found, !want)
		}
	}
}
