package pipeline

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk/memfs"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a pipeline on a disk in memory, and the Host for it, with no core. Nothing runs in the background.
type rig struct {
	*shared
	t      *testing.T
	fs     *memfs.FS
	stop   context.CancelCauseFunc
	said   string // the ranges called saved so far
	onStep func(step.Event)
	onSync func()
}

// newRig takes the beginnings of pieces that an earlier run is to have left.
func newRig(t *testing.T, j *job.Job, cfg Config, parts map[int][]byte) *rig {
	fs := memfs.New()
	st, recovered, err := store.Open(store.Options{FS: fs, Out: "/out", Job: j.ID, Layout: j.Layout})
	must(t, err)
	if parts != nil {
		recovered.Parts = parts
	}
	cfg.Job, cfg.Log = j, slog.New(slog.DiscardHandler)
	r := &rig{t: t, fs: fs, onStep: func(step.Event) {}, onSync: func() {}}
	d, _ := New(cfg, depot.New(st, recovered, &protocol.Config{Job: j}), NewSumNotes(cfg.Resolved, cfg.Log), r)
	r.shared = d.shared
	r.ctx, r.stop = context.WithCancelCause(t.Context())
	return r
}

func (r *rig) Step(e step.Event)            { r.onStep(e) }
func (r *rig) Stop(err error)               { r.stop(err) }
func (r *rig) Report(e event.Event)         { r.said += fmt.Sprint(e.Ranges) }
func (r *rig) SaveNotes()                   { r.onSync() }
func (*rig) Complete() bool                 { return false }
func (*rig) Repeat(int, time.Duration) bool { return false }
func (*rig) Done() bool                     { return false }
func (*rig) OutlastsFullDisk() bool         { return false }
func (*rig) Republish()                     {}

// twoPieces returns a job of one file, in two pieces of one chunk of four bytes.
func twoPieces(t *testing.T) *job.Job {
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Size: 8, Version: `"1"`}}), ChunkSize: 4, PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	must(t, err)
	return j
}
