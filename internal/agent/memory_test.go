package agent

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/vault"
)

func TestAnAgentKeepsNoPastNightInMemory(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, data := t.TempDir(), t.TempDir()
	publish := func(night int) {
		must(os.WriteFile(filepath.Join(dir, "next"), fmt.Append(nil, strings.Repeat("x", night), night), 0o644))
		must(os.Rename(filepath.Join(dir, "next"), filepath.Join(data, "db")))
	}
	publish(0)
	files, err := vault.OnDisk(data)
	must(err)
	v, err := vault.New(vault.Config{Data: files})
	must(err)
	server := httptest.NewServer(v)
	defer server.Close()
	peer := node.Config{Patience: time.Second, Scrub: time.Hour}
	peer.Network.Listen = "127.0.0.1:0"
	peer.Roster, err = fleet.Init(strings.NewReader("only 127.0.0.1:1 here"), dir)
	must(err)
	peer.Key, err = fleet.LoadKey(fleet.KeyPath(dir, "only"))
	must(err)
	peer.Source, err = source.New(t.Context(), server.URL+"/", source.Options{})
	must(err)

	const nights = 4
	started, switched := make(chan weak.Pointer[node.Node], 100), make(chan struct{}, 100)
	defer background(t.Context(), func(ctx context.Context) {
		err := Run(ctx, Config{Host: mesh.NewHost, Dir: filepath.Join(dir, "out"), Every: 20 * time.Millisecond, Keep: Keep{Count: 2}, Log: slog.New(slog.DiscardHandler),
			Load: func(context.Context) (node.Config, resolve.Terms, error) {
				return peer, resolve.Terms{ChunkSize: 1000, Declaration: job.Declaration{Risk: 1e-9}}, nil
			},
			Start: func(cfg node.Config) (*node.Node, func(), error) {
				n, err := node.New(cfg)
				started <- weak.Make(n)
				return n, func() {}, err
			},
			Report: func(e event.Event) {
				if e.Event == event.Switched {
					switched <- struct{}{}
				}
			}})
		if err != nil {
			t.Error(err)
		}
		close(switched)
	})()
	for night := 1; night < nights; night++ {
		<-switched
		publish(night)
	}
	<-switched

	var past []weak.Pointer[node.Node]
	for len(started) > 1 {
		past = append(past, <-started)
	}
	// A stopped timer stays in the runtime's heap for a while.
	for deadline := time.Now().Add(2 * time.Minute); len(past) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d past nights are still in memory", len(past))
		}
		runtime.GC()
		past = slices.DeleteFunc(past, func(n weak.Pointer[node.Node]) bool { return n.Value() == nil })
	}
}
