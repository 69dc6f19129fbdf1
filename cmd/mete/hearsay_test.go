package main

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"mete/internal/vault"
)

// Only p0's host shows a sum, which fails the whole fleet. Then the vault is mended, and its ETag stays.
func TestAHeardSumThatHasFailedDoesNotOutliveTheVaultsFault(t *testing.T) {
	t.Parallel()
	data := randomBytes("data", flipChunks*chunkSize)
	sumOf := func(b []byte) string {
		sum := md5.Sum(b)
		return base64.StdEncoding.EncodeToString(sum[:])
	}
	for name, c := range map[string]struct {
		before, after string
		damaged       bool // at first, every read of the first byte is; and p0 is away later
	}{
		"removed":   {before: sumOf(nil)},
		"corrected": {before: sumOf(nil), after: sumOf(data)},
		"was right": {before: sumOf(data), damaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3)
			check(t, os.WriteFile(s.data, data, 0o644))
			var f flipper
			var shown atomic.Value
			v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
				h = f.before(h)
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if reader, _, _ := r.BasicAuth(); reader == "p0" && r.Method == http.MethodHead && shown.Load() != "" {
						w.Header().Set("Content-MD5", shown.Load().(string))
					}
					h.ServeHTTP(w, r)
				})
			})
			t.Cleanup(v.stop)
			shown.Store(c.before)
			f.set(func(_ string, from, _ int) (int, bool) { return 0, c.damaged && from == 0 })
			for _, name := range s.names {
				s.start(name, "get", v.url(name), "--patience", "1m")
			}
			for _, name := range s.names {
				s.peers[name].exits(t, 1)
			}

			shown.Store(c.after)
			f.set(nil)
			names, flags := s.names, []string{"--patience", "1m"}
			if c.damaged {
				names, flags = names[1:], []string{"--patience", "1s", "--overdraft", "1000"}
			}
			for _, name := range names {
				s.start(name, append([]string{"get", v.url(name)}, flags...)...)
			}
			for _, name := range names {
				if s.peers[name].await(t, `"event":"(done|failed)"`, 1); !s.holds(name, data) {
					t.Errorf("%s has no exact copy:\n%s", name, s.peers[name].output())
				}
			}
		})
	}
}
