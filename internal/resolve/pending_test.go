package resolve

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/source"
)

// No run gets as far as a store, as if each were killed. Each reads a damaged seal twice, since it may have been mended, but only the first counts that.
// The first to find it whole keeps it, though it is of other data.
func TestTrailerReadsAreCountedAcrossRunsAndMadeOnce(t *testing.T) {
	var whole bytes.Buffer
	if err := seal.Write(&whole, seal.Subject{Listed: []dataset.File{{}}, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
		t.Fatal(err)
	}
	var mended atomic.Bool
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"`+r.URL.Path+`"`)
		body := make([]byte, whole.Len())
		if mended.Load() {
			body = whole.Bytes()
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	}))
	defer vault.Close()
	src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
	if err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(t.TempDir(), "out")
	lock, err := state.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	terms := Terms{Declaration: job.Declaration{Byzantine: true, Risk: 1e-9}, ChunkSize: 1000}
	roster := &fleet.Roster{Peers: []fleet.Peer{{Key: make(ed25519.PublicKey, ed25519.PublicKeySize)}}}
	for run, reads := range []int64{2, 2, 3, 3, 3} {
		mended.Store(run >= 2)
		listing, err := Release(t.Context(), src, terms, out, slog.New(slog.DiscardHandler))
		if err != nil || listing.Seal != nil || len(listing.Warnings) != 1 {
			t.Fatalf("run %d found %+v: %v", run, listing, err)
		}
		if r, err := Resolve(t.Context(), src, listing, terms, roster, out); err != nil || r.Reads != reads {
			t.Fatalf("run %d counts %d reads: %v", run, r.Reads, err)
		}
	}
}

// The last release kept a trailer whether or not it was sound.
func TestADamagedTrailerThatWasKeptIsReadAgain(t *testing.T) {
	var whole bytes.Buffer
	if err := seal.Write(&whole, seal.Subject{Listed: []dataset.File{{}}, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
		t.Fatal(err)
	}
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(whole.Bytes()))
	}))
	defer vault.Close()
	src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
	if err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(t.TempDir(), "out")
	lock, err := state.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	label := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %d %s", seal.Format, "/data.seal", `"1"`, whole.Len(), "damaged"))
	if err := os.WriteFile(filepath.Join(state.Dir(out), "trailer"), append(label[:], "damaged"...), 0o600); err != nil {
		t.Fatal(err)
	}
	listing, err := Release(t.Context(), src, Terms{ChunkSize: 1000}, out, slog.New(slog.DiscardHandler))
	if err != nil || strings.Contains(fmt.Sprint(listing.Warnings), "damaged") {
		t.Errorf("warnings %q, and the error %v", listing.Warnings, err)
	}
}
