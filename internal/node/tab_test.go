package node

import (
	"bytes"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/source"
	"mete/internal/store"
)

// Here it is a damaged seal that ends each run before it has a store; a kill does the same.
func TestTrailerReadsAreCountedAcrossRuns(t *testing.T) {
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
	listing := Listing{Files: []dataset.File{{Size: 200, Version: `"1"`}}, Seal: &dataset.File{Size: 200, Version: `"1"`, Seal: true}}
	terms := Terms{Declaration: job.Declaration{Byzantine: true, Risk: 1e-9}, ChunkSize: 100}
	roster := &fleet.Roster{Peers: []fleet.Peer{{Key: make(ed25519.PublicKey, ed25519.PublicKeySize)}}}
	for run := range int64(3) {
		if r, err := Resolve(t.Context(), src, listing, terms, roster, out); err == nil || r.Reads != run+1 {
			t.Fatalf("run %d counts %d reads: %v", run, r.Reads, err)
		}
	}
}
