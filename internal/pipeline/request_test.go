package pipeline

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/source"
	"mete/internal/store"
)

// A standoff is a rig, and a vault that sits on its requests. Both of its
// pieces, of one chunk each, have come from elsewhere, and a request for the first is out.
type standoff struct {
	*rig
	answer   chan struct{} // lets the vault begin to
	requests atomic.Int32
}

func startPiece(v *Vault)  { v.StartPiece(0) }
func cancelPiece(v *Vault) { v.CancelPiece(0) }
func startChunk(v *Vault)  { v.StartChunk(0) }
func cancelChunk(v *Vault) { v.CancelChunk(0) }

func newStandoff(t *testing.T, read, callOff func(*Vault)) *standoff {
	s := &standoff{answer: make(chan struct{})}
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
	j := twoPieces(t)
	s.rig = newRig(t, j, Config{Source: src}, nil)
	read(s.vault)
	<-asked
	callOff(s.vault)
	for i := range 2 {
		must(t, s.depot.WritePiece(store.Piece{Index: i, Root: j.Root(i, []byte("data")), Settled: true}, []byte("data")))
		s.disk.checker.Stored(i, []byte("data"), nil)
	}
	s.syncSays("[[1 2]]")
	return s
}

func (s *rig) syncSays(want string) {
	s.t.Helper()
	if must(s.t, s.disk.Sync()); s.said != want {
		s.t.Fatalf("called %s saved, want %s", s.said, want)
	}
}

func TestAPieceIsNotCalledSavedWhileARequestForItIsOnItsWay(t *testing.T) {
	for kind, effects := range map[string][2]func(*Vault){"a piece": {startPiece, cancelPiece}, "a chunk": {startChunk, cancelChunk}} {
		s := newStandoff(t, effects[0], effects[1])
		s.syncSays("[[1 2]]")
		close(s.answer)
		s.workers.Wait()
		s.syncSays("[[1 2]][[0 1]]")
		if n := s.requests.Load(); n != 1 {
			t.Errorf("%s took %d requests", kind, n)
		}
	}
}

func TestAStalledVaultDoesNotKeepACopyFromBeingPublished(t *testing.T) {
	t.Parallel()
	s := newStandoff(t, startPiece, cancelPiece)
	if _, ok := s.disk.Publish(); !ok {
		t.Fatal(context.Cause(s.ctx))
	}
	if s.said != "[[1 2]][[0 1]]" {
		t.Errorf("by then it had called %s saved", s.said)
	}
}

func TestAStoppingNodeDoesNotTakeAnAbandonedRequestForAnswered(t *testing.T) {
	s := newStandoff(t, startPiece, cancelPiece)
	s.stop(nil)
	s.workers.Wait()
	s.syncSays("[[1 2]]")
}

func TestAPieceThatRotsWhileItIsWithheldIsNotCalledSaved(t *testing.T) {
	s := newStandoff(t, startPiece, cancelPiece)
	s.disk.Do(step.Drop{Piece: 0})
	close(s.answer)
	s.workers.Wait()
	s.syncSays("[[1 2]]")
}

// The table has two pages, and the second piece's root lies across both.
func TestUnderASealOneReadIsNotCalledSavedBeforeItsPage(t *testing.T) {
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 80}, {Size: 64, Seal: true}}), ChunkSize: 40, PieceChunks: 1,
		Rule: job.Seal, SealPages: make([]dataset.Hash, 2), Declaration: job.Declaration{Risk: 0.5}})
	must(t, err)
	s := newRig(t, j, Config{ReadTwice: true}, nil)
	for piece, want := range []string{"", "", "[[0 1]]", "[[0 1]][[1 2]]"} {
		data := make([]byte, j.Layout.Piece(piece).Size)
		must(t, s.depot.WritePiece(store.Piece{Index: piece, Root: j.Root(piece, data), Settled: true}, data))
		s.syncSays(want)
	}
}
