package node

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/source"
	"mete/internal/store"
	"mete/internal/store/memfs"
)

// A standoff is a node with no core, and a vault that sits on its requests. Both of its
// pieces, of one chunk each, have come from elsewhere, and a request for the first is out.
type standoff struct {
	*Node
	t        *testing.T
	answer   chan struct{} // lets the vault begin to
	requests atomic.Int32
	said     string // the ranges called saved so far
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStandoff(t *testing.T, read, callOff step.Effect) *standoff {
	s := &standoff{t: t, answer: make(chan struct{})}
	asked := make(chan struct{}, 1)
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.requests.Add(1)
		asked <- struct{}{}
		select {
		case <-s.answer:
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Content-Range", "bytes 0-3/8")
			w.WriteHeader(http.StatusPartialContent)
			w.(http.Flusher).Flush()
		case <-r.Context().Done():
		}
		<-r.Context().Done() // the body never comes
	}))
	t.Cleanup(vault.Close)
	src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
	must(t, err)
	j, err := job.New(job.Spec{Peers: 1, Files: []dataset.File{{Size: 8, Version: `"1"`}}, ChunkSize: 4, PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	must(t, err)
	st, recovered, err := store.Open(store.Options{FS: memfs.New(), Out: "/out", Job: j.ID, Layout: j.Layout})
	must(t, err)
	kept := depot.New(st, recovered, &protocol.Config{Job: j})

	s.Node = &Node{job: j, cfg: Config{Source: src, Log: slog.Default(), Report: func(e event.Event) { s.said += fmt.Sprint(e.Ranges) }}}
	s.ctx, s.stop = context.WithCancelCause(t.Context())
	s.disk, s.vault = newDisk(s.Node, kept), newVault(s.Node, kept)
	s.start(read)
	<-asked
	s.start(callOff)
	for i := range 2 {
		must(t, kept.WritePiece(store.Piece{Index: i, Root: j.Root(i, []byte("data")), Settled: true}, []byte("data")))
		s.disk.checker.Add(i, []byte("data"))
	}
	s.syncSays("[[1 2]]")
	return s
}

func (s *standoff) syncSays(want string) {
	s.t.Helper()
	if must(s.t, s.disk.sync()); s.said != want {
		s.t.Fatalf("called %s saved, want %s", s.said, want)
	}
}

func TestAPieceIsNotCalledSavedWhileARequestForItIsOnItsWay(t *testing.T) {
	for _, effects := range [][2]step.Effect{{step.Read{}, step.CancelRead{}}, {step.ReadChunk{}, step.CancelChunk{}}} {
		s := newStandoff(t, effects[0], effects[1])
		s.syncSays("[[1 2]]")
		close(s.answer)
		s.workers.Wait()
		s.syncSays("[[1 2]][[0 1]]")
		if n := s.requests.Load(); n != 1 {
			t.Errorf("%T made %d requests", effects[0], n)
		}
	}
}

func TestAStalledVaultDoesNotKeepACopyFromBeingPublished(t *testing.T) {
	t.Parallel()
	s := newStandoff(t, step.Read{}, step.CancelRead{})
	if _, ok := s.disk.publish(); !ok {
		t.Fatal(context.Cause(s.ctx))
	}
	if s.said != "[[1 2]][[0 1]]" {
		t.Errorf("by then it had called %s saved", s.said)
	}
}

func TestAStoppingNodeDoesNotTakeAnAbandonedRequestForAnswered(t *testing.T) {
	s := newStandoff(t, step.Read{}, step.CancelRead{})
	s.stop(nil)
	s.workers.Wait()
	s.syncSays("[[1 2]]")
}

func TestAPieceThatRotsWhileItIsWithheldIsNotCalledSaved(t *testing.T) {
	s := newStandoff(t, step.Read{}, step.CancelRead{})
	s.start(step.Drop{Piece: 0})
	close(s.answer)
	s.workers.Wait()
	s.syncSays("[[1 2]]")
}

// The table has two pages, and the second piece's root lies across both.
func TestUnderASealOneReadIsNotCalledSavedBeforeItsPage(t *testing.T) {
	j, err := job.New(job.Spec{Peers: 1, Files: []dataset.File{{Name: "a", Size: 80}, {Size: 64, Seal: true}}, ChunkSize: 40, PieceChunks: 1,
		Rule: job.Seal, SealPages: make([]dataset.Hash, 2), Declaration: job.Declaration{Risk: 0.5}})
	must(t, err)
	st, recovered, err := store.Open(store.Options{FS: memfs.New(), Out: "/out", Job: j.ID, Layout: j.Layout})
	must(t, err)
	kept, s := depot.New(st, recovered, &protocol.Config{Job: j}), &standoff{t: t}
	s.Node = &Node{job: j, cfg: Config{ReadTwice: true, Report: func(e event.Event) { s.said += fmt.Sprint(e.Ranges) }}}
	s.disk, s.vault = newDisk(s.Node, kept), newVault(s.Node, kept)
	for piece, want := range []string{"", "", "[[0 1]]", "[[0 1]][[1 2]]"} {
		data := make([]byte, j.Layout.Piece(piece).Size)
		must(t, kept.WritePiece(store.Piece{Index: piece, Root: j.Root(piece, data), Settled: true}, data))
		s.syncSays(want)
	}
}
