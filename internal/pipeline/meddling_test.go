package pipeline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/readback"
	"mete/internal/state"
)

// A meddledDisk lets another program act after each read of the last pass, and before each rename and change of time.
type meddledDisk struct {
	disk.FS
	mu     sync.Mutex
	meddle func(read string)
}

func (d *meddledDisk) turn(read string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.meddle != nil {
		d.meddle(read)
	}
}

func (d *meddledDisk) ReadStored(name string, buf []byte, offset int64) (int, error) {
	defer d.turn(name)
	return d.FS.ReadStored(name, buf, offset)
}

func (d *meddledDisk) Rename(from, to string) error { d.turn(""); return d.FS.Rename(from, to) }
func (d *meddledDisk) Move(from, to string) error   { d.turn(""); return d.FS.Move(from, to) }
func (d *meddledDisk) SetTime(name string, t int64) error {
	d.turn("")
	return d.FS.SetTime(name, t)
}

// publishMeddled publishes a tree while meddle acts on it, wherever it is at the time. If that succeeds, the dataset's files must be right.
func publishMeddled(t *testing.T, meddle func(root, read string)) (out string, done bool, err error) {
	data := bytes.Repeat([]byte("right"), 2000)
	files := []dataset.File{{Name: "empty", Version: "1"}, {Name: "table", Size: int64(len(data)), Version: "1", ModTime: 1e18}}
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf(files), ChunkSize: len(data), PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	must(t, err)
	out, fs := filepath.Join(t.TempDir(), "out"), &meddledDisk{FS: disk.OS}
	must(t, os.MkdirAll(state.Dir(out), 0o700))
	st, recovered, err := depot.OpenStoreOn(fs, out, j, depot.Policy{})
	must(t, err)
	cfg, r := Config{Out: out, Source: new(memorySource), Log: slog.New(slog.DiscardHandler)}, &rig{t: t, onStep: func(step.Event) {}, onSync: func() {}}
	cfg.Job = j
	cfg.Reclaim = func(context.Context) error { fs.turn(""); return nil } // between the last pass and the move
	d, _ := New(cfg, depot.New(st, recovered, &protocol.Config{Job: j}), NewSumNotes(cfg.Resolved, cfg.Log), r)
	r.shared = d.shared
	r.ctx, r.stop = context.WithCancelCause(t.Context())
	defer d.Close()
	defer r.stop(nil)
	d.Put(step.Store{Held: step.Held{Root: j.Root(0, data), Settled: true}, Data: data}, nil)
	fs.meddle = func(read string) {
		if _, err := os.Stat(out); err == nil {
			meddle(out, read)
		} else {
			meddle(state.StagePath(out), read)
		}
	}
	_, done = d.Publish()
	for _, f := range files {
		if got, err := os.ReadFile(filepath.Join(out, f.Name)); done && (err != nil || !bytes.Equal(got, data[:f.Size])) {
			t.Errorf("done was said, but %s is wrong, with %d bytes (%v)", f.Name, len(got), err)
		}
	}
	return out, done, context.Cause(r.ctx)
}

func writeTo(t *testing.T, name string, flag int, text string) {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err == nil {
		_, err = f.WriteString(text)
		f.Close()
	}
	if err != nil {
		t.Error(err)
	}
}

func TestDoneIsSaidOnlyOfTheDataset(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(t *testing.T, root string){
		"a write":                    func(t *testing.T, root string) { writeTo(t, root+"/table", 0, "wrong") },
		"an append":                  func(t *testing.T, root string) { writeTo(t, root+"/table", os.O_APPEND, "more") },
		"an append to an empty file": func(t *testing.T, root string) { writeTo(t, root+"/empty", os.O_APPEND, "more") },
		"a removal":                  func(_ *testing.T, root string) { os.Remove(root + "/empty") },
		"a stray":                    func(t *testing.T, root string) { writeTo(t, root+"/stray", 0, "stray") },
	} {
		for turn, acted := 1, true; acted; turn++ {
			acted = false
			t.Run(fmt.Sprint(name, " at turn ", turn), func(t *testing.T) {
				turns := 0
				out, _, _ := publishMeddled(t, func(root, _ string) {
					if turns++; turns == turn {
						act(t, root)
						acted = true
					}
				})
				if _, err := os.Stat(out + "/stray"); err == nil && turn == 1 { // one that comes with the move is the user's, like any later one
					t.Error("a file that was added during the last pass was published")
				}
			})
		}
	}
}

func TestAWriteCountsHoweverOftenItsFileWasTouchedBefore(t *testing.T) {
	t.Parallel()
	for touches := 1; touches < 9; touches++ {
		acts := 0
		_, done, err := publishMeddled(t, func(root, read string) {
			if filepath.Base(root) != "out" || read == "" && acts > 0 { // the first touch follows the move, and each other act a reading
				return
			} else if acts++; acts == touches+1 {
				writeTo(t, root+"/table", 0, "wrong")
			} else if acts <= touches {
				disk.OS.SetTime(root+"/table", int64(acts)*1e9)
			}
		})
		if done || err != nil && !errors.Is(err, readback.ErrRestless) {
			t.Errorf("after %d touches and a write, done is %t (%v)", touches, done, err)
		}
	}
}
