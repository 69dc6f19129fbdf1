package resolve

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source/sourcetest"
	"mete/internal/state"
)

// An S3 gateway keeps the ETag of a seal that is overwritten behind it, and two writes may share a second.
func TestASealThatKeepsItsETagIsReadAgain(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		for _, gap := range []time.Duration{time.Minute, 0} {
			faketime.Test(t, func(t *testing.T) {
				var now atomic.Pointer[servedFile]
				src := sourcetest.InMemory(t, "/f", func(w http.ResponseWriter, r *http.Request) {
					w.Header().Set("ETag", `"9b2cf535f27731c974343645a3985328"`)
					w.Header().Set("X-Amz-Request-Id", "1")
					http.ServeContent(w, r, "", now.Load().written, strings.NewReader(now.Load().text))
				})
				out := filepath.Join(t.TempDir(), "out")
				sourcetest.Must(t, os.Mkdir(state.Dir(out), 0o700))
				var m *Manifests
				if named {
					m = &Manifests{Seal: "http://vault/f.seal", Vault: "http://vault/f"}
					m.opened.Store(rangedURL(m.Seal), src)
				}
				reader := sealReader{source: m.withSeal(src), chunkSize: 100, out: out, terms: Terms{Manifests: m}, pending: pendingOf(out)}
				for night := range 12 { // so that some seals have one size
					sealed := sealOf(t, "", servedFile{fmt.Sprint(100 + night), lastUpload})
					sealed.written = time.Now().Add(time.Duration(night)*gap - time.Hour)
					now.Store(&sealed)
					f, _, err := reader.source.Seal(t.Context())
					sourcetest.Must(t, err)
					if b, err := reader.trailer(t.Context(), f); err != nil || !strings.HasSuffix(sealed.text, string(b)) {
						t.Errorf("named %v, with nights %v apart: night %d has another seal's trailer (%v)", named, gap, night, err)
					}
				}
			})
		}
	}
}
