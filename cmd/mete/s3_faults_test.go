package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// newBucket is a webServer that speaks S3 where it is not spoilt, and a way to put an object there.
func newBucket(t *testing.T) (s *webServer, put func(key string, data []byte)) {
	s = &webServer{site: newSite(t, 1), url: "s3://archive/"}
	s.mend()
	backend := s3mem.New()
	check(t, backend.CreateBucket("archive"))
	store := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !(*s.spoil.Load())(w, r) {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	useS3(t, server.URL)
	return s, func(key string, data []byte) {
		_, err := backend.PutObject("archive", key, map[string]string{}, bytes.NewReader(data), int64(len(data)), nil)
		check(t, err)
	}
}

func TestASealThatS3ListsIsNotDoneWithout(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusOK, http.StatusNotFound, http.StatusForbidden} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			s, put := newBucket(t)
			s.publish("genome", []byte("acgt"))
			check(t, os.Symlink("genome", filepath.Join(s.data, "latest")))
			put("genome", []byte("acgt"))
			s.seal("--from", "data")
			sealed, err := os.ReadFile(filepath.Join(s.data, ".mete.seal"))
			check(t, err)
			put(".mete.seal", sealed)
			s.refuse(status, func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/.") })
			if s.succeeds(s.url) || !bytes.Contains(s.peers["p0"].output(), []byte("--skip-unfit-seal")) {
				t.Fatalf("it should refuse, and name the way on:\n%s", s.peers["p0"].output())
			}
			s.getAlone(0, s.url, "--skip-unfit-seal")

			refused := make(chan struct{}, 1) // now it passes
			s.refuse(status, func(r *http.Request) bool {
				if !strings.HasSuffix(r.URL.Path, "/.mete.seal") {
					return false
				}
				select {
				case refused <- struct{}{}:
					return true
				default:
					return false
				}
			})
			s.getAlone(0, s.url)
			s.mustHold("latest", []byte("acgt"))
		})
	}
}

func TestAnS3EndpointThatBeginsToGiveOnePageForEveryNameReplacesNoCopy(t *testing.T) {
	t.Parallel()
	s, put := newBucket(t)
	put("ref.tar", []byte("acgt"))
	s.getAlone(0, s.url+"ref.tar")
	s.serveForNames("/", "", bytes.Repeat([]byte("Back soon."), 110_000))
	if s.succeeds(s.url+"ref.tar") || !s.holds("p0", []byte("acgt")) {
		t.Errorf("it should keep the copy:\n%s", s.peers["p0"].output())
	}
}

func TestChecksumsNameAnS3KeyAsItIsWritten(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"a#b", "a?b", "100%", "a%20b"} {
		s, put := newBucket(t)
		put("ref/"+key, []byte("acgt"))
		sums := filepath.Join(t.TempDir(), "sums")
		check(t, os.WriteFile(sums, fmt.Appendf(nil, "%x  %s\n", sha256.Sum256([]byte("acgt")), key), 0o644))
		s.getAlone(0, s.url+"ref/"+key, "--checksums", sums)
	}
}
