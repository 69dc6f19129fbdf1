package nightly

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/repo"
)

func TestEachMoveOfThePointerCostsEachNodeOneRead(t *testing.T) {
	runReleases(t, 4, nil, func(r releaser) {
		expect := func(when string, want int) {
			r.Helper()
			r.awaitFleet()
			time.Sleep(time.Minute)
			if read, _ := r.takeBill(); read != want {
				r.Errorf("%s, the pointer has cost %d chunks, and should cost %d", when, read, want)
			}
		}
		expect("at the start", len(r.Peers))
		expect("with no change", 0)
		r.publish("B", "B")
		expect("after a publish", len(r.Peers))
		r.point("A")
		r.reach("A", r.Peers...) // by their own checks, and each other's notifications
		expect("after a rollback", len(r.Peers))
	})
}

// The server's ETag never changes, as if every move had come within one second and kept the pointer's length.
func TestAWaitFindsAMoveThatKeepsThePointersETag(t *testing.T) {
	runReleases(t, 2, nil, func(r releaser) {
		const etag = `"5f000000-320"`
		var reads atomic.Int64
		r.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
			if !strings.HasSuffix(req.URL.Path, repo.PointerName) {
				vault.ServeHTTP(w, req)
			} else if w.Header().Set("ETag", etag); req.Header.Get("If-None-Match") == etag {
				w.WriteHeader(http.StatusNotModified)
			} else {
				reads.Add(1)
				w.Write(r.pointer())
			}
		})
		time.Sleep(time.Minute)
		if reads.Load() > int64(4*len(r.Peers)) { // each second, until the ETag has stood for two
			r.Errorf("a minute's checks have read the pointer %d times", reads.Load())
		}
		r.publish("B", "B")
		r.awaitFleet()
		for _, p := range r.Peers {
			if !isOn(p, "B") {
				p.Fatalf("has missed the move, and the wait has succeeded")
			}
		}
	})
}
