package agent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/faketime"
	"mete/internal/job"
	"mete/internal/status"
)

func TestAStalledAgentOwesTheHookOnlyToTheVersionThatItChose(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
		must(err)
		defer s.close()
		release := func(serial int, file string) version {
			j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{{Name: file, Version: "1"}})})
			must(err)
			v := versionOf(serial, j)
			st, _, err := depot.OpenStore(s.path(v), j, depot.Policy{})
			must(err)
			must(errors.Join(st.Publish(), st.Close(), s.show(choiceOf(v))))
			return v
		}
		older, chosen := release(1, "a"), release(2, "b")
		a := &agent{Config: Config{Hook: "true", Ready: func() {}, Status: new(status.Reporter), Every: time.Second, Log: slog.Default()}, versions: s, hook: &hook{versions: s, due: make(chan struct{}, 1)}}
		a.stalled.Store(true)
		defer background(t.Context(), func(ctx context.Context) { a.lookAfterCurrent(ctx, 0) })()
		for _, v := range []version{older, chosen} {
			link := filepath.Join(s.dir, Current)
			must(errors.Join(os.Remove(link), os.Symlink(s.path(v), link)))
			time.Sleep(3 * a.Every)
			synctest.Wait()
			if due := len(a.hook.due) > 0; due != (v == chosen) {
				t.Fatalf("with the link at %s, the hook is due: %t", v, due)
			}
		}
	})
}
