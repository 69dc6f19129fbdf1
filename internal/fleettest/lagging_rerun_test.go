package fleettest

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"mete/internal/knownbug"
)

func TestARerunUnderALaggingListingKeepsNoOldPieces(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "get", "--skip-weak-checksums", "--max-reads", "100")
		p.Await("raise --max-reads")
		p.Stop()
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/a" {
				s.serveFile(w, r, Chunks(rewrittenChunks, "friday"), time.Unix(900_003_600, 0))
			}
			return r.URL.Path == "/vault/a"
		})
		s.sent.Store(0)
		s.start(p, "get", "--skip-weak-checksums").Await(DoneEvent + `|"failed"`)
		var broken error
		if p.Count(DoneEvent) > 0 && s.sent.Load() < rewrittenChunks*ChunkSize {
			broken = errors.New("the copy is done with pieces from before the overwrite")
		}
		knownbug.Expect(f.T, "rerun-under-lagging-listing-blends", broken)
	})
}
