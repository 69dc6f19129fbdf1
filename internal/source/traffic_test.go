package source_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/source/sourcetest"
)

func TestTrafficCountsWhatTheServerSees(t *testing.T) {
	t.Parallel()
	for kind, probe := range map[string]int64{"s3": 0, "web": 0, "no HEAD": 1} {
		var requests atomic.Int64
		o := sourcetest.ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1); probe > 0 && r.Method == http.MethodHead {
				w.WriteHeader(http.StatusMethodNotAllowed)
				return
			}
			w.Header().Set("ETag", `"8d777f385d3dfec8815d20f7496026dc"`)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(strings.Repeat("x", 100)))
		}))
		url := "s3://bucket/file"
		if o.Traffic = (&backend.Traffic{ChunkSize: 10}); kind != "s3" {
			url, o.CredentialsFile = o.Endpoint+"/file", ""
		}
		src, err := source.New(t.Context(), url, o)
		if err != nil {
			t.Fatal(err)
		}
		f, err := src.Stat(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		body, err := src.Open(t.Context(), f, 19, 12) // which touches three chunks
		if err != nil {
			t.Fatal(err)
		}
		io.Copy(io.Discard, body)
		body.Close()
		got := [3]int64{o.Traffic.Bytes.Load(), o.Traffic.Chunks.Load(), o.Traffic.Requests.Load()}
		if want := [3]int64{12 + probe, 3 + probe, requests.Load()}; got != want {
			t.Errorf("%s: %v bytes, chunks and requests, want %v", kind, got, want)
		}
	}
}
