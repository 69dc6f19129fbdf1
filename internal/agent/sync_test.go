package agent

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/status"
)

// loneAgent is an agent that is stepped by hand. Its vault is like nginx, with the file "a", and the marker ".done", which is not listed.
func loneAgent(t *testing.T, start func(node.Config) (*node.Node, func(), error)) *agent {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	written := time.Unix(1e9, 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/":
			fmt.Fprintf(w, `[{"name":"a","type":"file","size":1,"mtime":%q}]`, written.UTC().Format(http.TimeFormat))
		case "/a", "/.done":
			w.Header().Set("ETag", fmt.Sprintf(`"%x-1"`, written.Unix()))
			http.ServeContent(w, r, "", written, strings.NewReader("x"))
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(server.Close)
	dir := t.TempDir()
	peer := node.Config{Patience: time.Second, Scrub: time.Hour}
	peer.Network.Listen = "127.0.0.1:0"
	var err error
	peer.Roster, err = fleet.Init(strings.NewReader("only 127.0.0.1:1 here"), dir)
	must(err)
	peer.Key, err = fleet.LoadKey(fleet.KeyPath(dir, "only"))
	must(err)
	peer.Source, err = source.New(t.Context(), server.URL+"/", source.Options{})
	must(err)

	host, err := mesh.NewHost(peer.Network)
	must(err)
	a := &agent{host: host, notifier: newNotifier(host), stopHold: func() {}, stopSync: func() {}}
	a.Config = Config{Room: new(Room), Status: new(status.Reporter), Dir: filepath.Join(dir, "out"), Every: time.Hour, Keep: Keep{Count: 2}, Log: slog.New(slog.DiscardHandler), Report: func(event.Event) {}, Start: start,
		Load: func(context.Context) (node.Config, resolve.Terms, error) {
			return peer, resolve.Terms{ChunkSize: 1000, TrustMtime: true, Declaration: job.Declaration{Risk: 1e-9}}, nil
		}}
	a.versions, err = openVersions(t.Context(), a.Dir, slog.Default())
	must(err)
	t.Cleanup(func() {
		a.end()
		a.notifier.close()
		host.Close()
		a.versions.close()
	})
	return a
}

// The publisher has removed the marker and paused in mid-upload. A cache goes on showing it.
func TestAHiddenMarkerThatACacheKeepsForLongDoesNotEndAnUpload(t *testing.T) {
	a := loneAgent(t, func(node.Config) (*node.Node, func(), error) { return nil, nil, errors.New("no node is needed") })
	load := a.Load
	a.Load = func(ctx context.Context) (node.Config, resolve.Terms, error) {
		peer, terms, err := load(ctx)
		terms.Marker = ".done"
		return peer, terms, err
	}
	if err := a.step(t.Context()); a.seen == nil || a.syncing != nil {
		t.Fatalf("it does not wait for the cache: %v", err)
	}
	a.seen.since = a.seen.since.Add(-source.CacheLife)
	var broken error
	if a.step(t.Context()); a.syncing != nil {
		broken = errors.New("it syncs half an upload")
	}
	knownbug.Expect(t, "cached-marker-outlasts-removal", broken)
}

// The disk goes just after the agent has looked for it.
func TestNothingIsWrittenWhereAFolderHasJustGoneAway(t *testing.T) {
	var a *agent
	a = loneAgent(t, func(cfg node.Config) (*node.Node, func(), error) {
		if err := os.Rename(a.Dir, a.Dir+".away"); err != nil {
			t.Fatal(err)
		}
		n, err := node.New(cfg)
		return n, func() {}, err
	})
	s, err := a.observe(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := (&target{agent: a, release: s}).attempt(t.Context(), s.peer); !errors.Is(err, errAway) {
		t.Fatalf("the sync ended with %v", err)
	}
	if !gone(a.Dir) {
		t.Error("the sync was begun anew beneath the mount point")
	}
}

// The host was given another member's key, and then its own.
func TestANewKeyIsTakenUpThoughTheRosterIsTheSame(t *testing.T) {
	started := make(chan ed25519.PrivateKey, 2)
	a := loneAgent(t, func(cfg node.Config) (*node.Node, func(), error) {
		started <- cfg.Key
		return nil, nil, errors.New("no node is needed")
	})
	a.ordered = true
	if err := a.step(t.Context()); err != nil {
		t.Fatal(err)
	}
	<-started
	load, key := a.Load, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	a.Load = func(ctx context.Context) (node.Config, resolve.Terms, error) {
		peer, terms, err := load(ctx)
		peer.Key = key
		return peer, terms, err
	}
	if !a.filesChanged(t.Context()) {
		t.Error("the new key brings on no look")
	}
	if err := a.step(t.Context()); err != nil || !a.syncing.peer.Key.Equal(key) || !key.Equal(<-started) {
		t.Errorf("the job goes on with the old key (%v)", err)
	}
	if a.filesChanged(t.Context()) {
		t.Error("the key still counts as new")
	}
}

func TestAnAgentWhoseVaultNeverStandsStillIsPostponed(t *testing.T) {
	a := loneAgent(t, func(node.Config) (*node.Node, func(), error) { return nil, nil, errors.New("no node is needed") })
	if err := a.step(t.Context()); err != nil {
		t.Errorf("one change is a reason to complain: %v", err)
	}
	a.seen.files[0]++ // so the next look finds another
	if err := a.step(t.Context()); err == nil || a.syncing != nil {
		t.Error("it does not say that the vault has changed again")
	}
	if a.retry(source.ErrUnsteady) == nil {
		t.Error("it does not say that the vault changed while it was listed")
	}
	if err := a.step(t.Context()); err != nil || a.syncing == nil {
		t.Errorf("it does not sync what has stood still: %v", err)
	}
}

func TestAnEmptySeedFileDoesNotPutAWithdrawnSeedBack(t *testing.T) {
	files := []string{"new", "", "new", "old"}
	a := &agent{Config: Config{Room: new(Room), Every: time.Millisecond, Load: func(context.Context) (_ node.Config, terms resolve.Terms, err error) {
		if terms.Seed, files = files[0], files[1:]; terms.Seed == "" {
			err = errors.New("the seed file is empty")
		}
		return node.Config{}, terms, err
	}}}
	if !a.awaitSeed(t.Context(), &observation{terms: resolve.Terms{Seed: "old"}}) || len(files) > 0 {
		t.Errorf("it went on before the file had %q", files)
	}
}
