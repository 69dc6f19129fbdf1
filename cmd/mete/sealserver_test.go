package main

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// A presigned URL denies HEAD, and an application server may give ETags but no ranges.
func TestASealsServerNeedOnlyAnswerGET(t *testing.T) {
	t.Parallel()
	for _, head := range []int{http.StatusOK, http.StatusForbidden, http.StatusMethodNotAllowed} {
		t.Run(fmt.Sprint("HEAD gets ", head), func(t *testing.T) {
			s := newWebServer(t, 1)
			elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				b, _ := os.ReadFile(filepath.Join(s.dir, "release.seal"))
				w.Header().Set("ETag", fmt.Sprintf(`"%.8x"`, sha256.Sum256(b)))
				w.Header().Set("Content-Length", fmt.Sprint(len(b)))
				if r.Method == http.MethodHead {
					w.WriteHeader(head)
				}
				w.Write(b)
			}))
			defer elsewhere.Close()
			for _, night := range []string{"monday", "tuesday"} {
				s.publish("genome", randomBytes(night, 5*chunkSize))
				s.sealOffline("data")
				s.getAlone(0, s.url, "--seal", elsewhere.URL+"/release.seal")
				s.exact(s.names)
			}
		})
	}
}

func TestBytesThatFailTheSealAreNamedByTheirFile(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("sub/genome", []byte("friday"))
	s.sealOffline("data")
	s.cached("sub/genome", []byte("monday"))
	s.getAlone(1, s.url, bySeal...).await(t, "does not match the seal.*sub/genome.*upload", 1)
}
