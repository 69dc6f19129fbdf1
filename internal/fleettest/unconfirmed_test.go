package fleettest

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// A file is overwritten in mid-read, and the peer stops before it learns that. The publisher then goes back to the old file, with its old ETag.
func TestAReadThatWasNeverConfirmedReachesNoCopyAfterARollback(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		monday, tuesday := Chunks(20, "monday"), Chunks(20, "tuesday")
		var overwritten, rolledBack atomic.Bool
		f.Vault.Put("", monday)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			data := monday
			switch {
			case r.URL.Path != "/"+DataName:
				vault.ServeHTTP(w, r)
				return
			case rolledBack.Load():
			case overwritten.Load():
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			case r.Header.Get("Range") != "":
				data = tuesday
				overwritten.Store(true)
			}
			w.Header().Set("ETag", `"1234567"`)
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
		})
		run := f.Peers[0].Get("--trust-mtime")
		run.Await("a read from the vault failed")
		run.Stop()
		rolledBack.Store(true)
		f.Peers.Get("--trust-mtime")
		f.Peers.AwaitDone()
	})
}
