package main

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/vault"
)

// The first chunk of the table shows that the seal is for other bytes. The second is asked of a seal that is then replaced.
func TestAFailedPeerMovesToASealThatIsMendedWhileItReadsTheTable(t *testing.T) {
	t.Parallel()
	mended := make(chan struct{})
	holdSecondChunk := func(h http.Handler) http.Handler {
		h = spoilers["one-etag"](h)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, ".seal") && strings.HasPrefix(r.Header.Get("Range"), "bytes=1000-") {
				select {
				case <-mended:
				case <-r.Context().Done():
				}
			}
			h.ServeHTTP(w, r)
		})
	}
	s := lateSeal{site: newSite(t, 3)}
	s.put("a", 60*chunkSize, "other")
	s.v = startVault(t, filepath.Join(s.data, "a"), vault.Config{}, holdSecondChunk)
	t.Cleanup(s.v.stop)
	s.seal("a.seal")
	s.put("a", 60*chunkSize, "")
	s.start("p0", "get", s.v.url("p0"), "--beta", "0.7", "--patience", "0s")
	s.peers["p0"].await(t, `"failed"`, 1)
	s.seal("a.seal")
	close(mended)
	s.peers["p0"].await(t, `"done"`, 1)
}
