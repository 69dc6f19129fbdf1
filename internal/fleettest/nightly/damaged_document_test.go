package nightly

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// The list's ETag proves its version, so only a failure can have it read again.
func TestAListThatWasDamagedOnItsWayIsReadAgainOnce(t *testing.T) {
	for name, c := range map[string]struct {
		at, damaged int // the byte, and the number of answers
		exits       []int
	}{
		"in a hash":          {0, 1, []int{1, 0, 0}},
		"so as not to parse": {64, 1, []int{1, 0, 0}},
		"in the vault":       {0, 9, []int{1, 1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				var reads atomic.Int64
				data := Chunks(1, "f")
				f.Vault.Put("tree/f", data)
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if !bytes.HasSuffix([]byte(r.URL.Path), []byte("SUMS")) {
						vault.ServeHTTP(w, r)
						return
					}
					list := fmt.Appendf(nil, "%x  f\n", sha256.Sum256(data))
					if r.Method == http.MethodGet && r.Header.Get("If-None-Match") == "" && reads.Add(1) <= int64(c.damaged) {
						list[c.at] = map[bool]byte{true: '1', false: '0'}[list[c.at] == '0']
					}
					w.Header().Set("ETag", `"9b2cf535f27731c974343645a3985328"`)
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(list))
				})
				p := f.Peers[0]
				for _, exit := range c.exits {
					p.Start("get", p.URL()+"tree/", "--checksums", p.URL()+"SUMS").AwaitExit(exit)
				}
				if reads.Load() != 2 {
					f.Errorf("the list was read %d times", reads.Load())
				}
			})
		})
	}
}
