package fleettest

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"mete/internal/knownbug"
)

func TestALaggingMirrorIsSeenBehindAnIndexWithNoTimes(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asHTML)
		s.put("a", Chunks(2, "new"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			switch r.URL.Path {
			case "/vault/":
				io.WriteString(w, `<html><head><title>Index of /vault/</title></head><body><pre><a href="a">a</a></pre></body></html>`)
			case "/vault/a":
				http.Redirect(w, r, "/mirror/a", http.StatusFound)
			case "/mirror/a":
				s.serveFile(w, r, Chunks(2, "old"), time.Unix(800_000_000, 0))
			default:
				return false
			}
			return true
		})
		var broken error
		if refusalOf(s.start(f.Peers[0], "get", "--trust-mtime"), "redirected") == nil {
			broken = errors.New("done, with the mirror's old file")
		}
		knownbug.Expect(f.T, "lagging-mirror-mixes-releases", broken)
	})
}
