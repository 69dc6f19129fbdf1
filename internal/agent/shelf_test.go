package agent

import (
	"context"
	"io/fs"
	"runtime"
	"testing"
	"weak"

	"mete/internal/dataset"
	"mete/internal/resolve"
	"mete/internal/store"
)

func TestAShelfKeepsNoListOfFilesAlive(t *testing.T) {
	t.Parallel()
	a, files := &agent{Config: Config{Room: new(Room)}}, make([]dataset.File, 100)
	list := weak.Make(&files[0])
	release := &observation{listing: resolve.Listing{Files: dataset.ListOf(files)}, named: namedRelease{other: "next"}}
	policy := store.Policy{
		LateModes: func(context.Context, bool) (map[string]fs.FileMode, error) { return release.listing.Modes, nil },
		SetAside:  func(string, []string) { runtime.KeepAlive(release) },
	}
	(&target{agent: a, release: release, placed: placed{working: version{serial: 1}, policy: policy}}).openShelf(jobStopped)
	if runtime.GC(); list.Value() != nil {
		t.Error("the last job's list is still in memory")
	}
	if other := a.shelf.owner.release.named.other; other != "next" {
		t.Errorf("the release that must not be pruned is %q", other)
	}
}
