package node

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/source"
	"mete/internal/store"
)

// No run gets as far as a store, as if each were killed. The first reads the damaged seal twice.
func TestTrailerReadsAreCountedAcrossRunsAndMadeOnce(t *testing.T) {
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(make([]byte, 200)))
	}))
	defer vault.Close()
	src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
	if err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(t.TempDir(), "out")
	lock, err := store.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	terms := Terms{Declaration: job.Declaration{Byzantine: true, Risk: 1e-9}, ChunkSize: 100}
	roster := &fleet.Roster{Peers: []fleet.Peer{{Key: make(ed25519.PublicKey, ed25519.PublicKeySize)}}}
	for run := range 3 {
		listing, err := Look(t.Context(), src, terms, out, slog.New(slog.DiscardHandler))
		if err != nil || listing.Seal != nil || len(listing.Warnings) != 1 {
			t.Fatalf("run %d found %+v: %v", run, listing, err)
		}
		if r, err := Resolve(t.Context(), src, listing, terms, roster, out); err != nil || r.Reads != 2 {
			t.Fatalf("run %d counts %d reads: %v", run, r.Reads, err)
		}
	}
}
