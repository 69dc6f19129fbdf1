package main

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"mete/internal/knownbug"
)

// The vault is on loopback, so its answers are trusted, as they are over HTTPS.
func TestABitThatFlipsInATrustedReadOfAFileWithNoSumIsNoticed(t *testing.T) {
	s := newWebServer(t, 1)
	data := randomBytes("a", chunkSize)
	s.publish("a", data)
	var flipped atomic.Bool
	s.spoil.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/a" || r.Method != http.MethodGet || flipped.Swap(true) {
			return false
		}
		answer := httptest.NewRecorder()
		s.ServeHTTP(answer, r)
		answer.Body.Bytes()[0] ^= 1
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
		return true
	}))
	s.getAlone(0, s.url, "--trust-mtime")
	got, err := os.ReadFile(filepath.Join(s.dir, "out/p0/a"))
	check(t, err)
	var broken error
	if !bytes.Equal(got, data) {
		broken = errors.New("it said done with the flipped bit")
	}
	knownbug.Expect(t, "unsummed-flip-spreads", broken)
}
