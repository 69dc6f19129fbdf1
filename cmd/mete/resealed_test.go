package main

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"mete/internal/vault"
)

// The first chunk of the table shows that the seal is for other bytes. The second is asked of a seal that is then replaced.
// A peer that has missed the seal starts no more reads, so the first is not served until the second has been asked for.
func TestAFailedPeerMovesToASealThatIsMendedWhileItReadsTheTable(t *testing.T) {
	t.Parallel()
	asked, mended := make(chan struct{}), make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	holdSecondChunk := func(h http.Handler) http.Handler {
		h = spoilers["one-etag"](h)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			holdUntil := func(released <-chan struct{}) {
				select {
				case <-released:
				case <-r.Context().Done():
				}
			}
			switch ofSeal, span := strings.HasSuffix(r.URL.Path, ".seal"), r.Header.Get("Range"); {
			case ofSeal && strings.HasPrefix(span, "bytes=0-"):
				holdUntil(asked)
			case ofSeal && strings.HasPrefix(span, "bytes=1000-"):
				noteAsked()
				holdUntil(mended)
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
