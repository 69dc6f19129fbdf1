package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/knownbug"
)

// cachedNginx has a file of four chunks, sent one a minute, and overwritten after the first. Its ETag never shows that.
func cachedNginx(t *testing.T, at string, lists bool) Source {
	began := time.Now()
	version := func() int64 { return 1 + min(int64(time.Since(began)/(90*time.Second)), 1) }
	return inMemory(t, at, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case path.Base(r.URL.Path) == "a file":
			if asNginx(w, 4*chunk, 1); r.Method == http.MethodGet {
				w.WriteHeader(http.StatusOK)
				for n := 0; n < 4 && takes(r, time.Minute); n++ {
					w.Write(bytes.Repeat([]byte{byte(version())}, chunk))
				}
			}
		case lists && r.URL.Path == "/ref/":
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, "[%s]", listed("a file", 4*chunk, version()))
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	})
}

func readCached(t *testing.T, at string, lists bool) (kept []byte, err error) {
	src := cachedNginx(t, at, lists)
	reader, _ := countingReader(src)
	reader.IdleTimeout = 5 * time.Minute
	buf := make([]byte, 4*chunk)
	err = reader.Read(t.Context(), mustList(t, src)[0], 0, buf, func(n int) { kept = buf[:n] })
	time.Sleep(time.Hour) // for the handler to end
	return kept, err
}

func TestAnOverwriteThatACacheHidesIsSeenInTheListing(t *testing.T) {
	for _, at := range []string{"/ref/", "/ref/a%20file"} {
		synctest.Test(t, func(t *testing.T) {
			if kept, err := readCached(t, at, true); !errors.Is(err, ErrChanged) || !bytes.Equal(kept, bytes.Repeat([]byte{1}, chunk)) {
				t.Errorf("%s: kept %d bytes, with the error %v", at, len(kept), err)
			}
		})
	}
}

func TestAnOverwriteThatACacheHidesIsSeenWithNoListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kept, err := readCached(t, "/ref/a%20file", false)
		var broken error
		if err == nil && slices.Contains(kept, 1) && slices.Contains(kept, 2) {
			broken = errors.New("a read gave chunks of two versions")
		}
		knownbug.Expect(t, "cached-overwrite-blends", broken)
	})
}

func TestWhatAFoldersListingSaysOfAFileThatIsServedAsBefore(t *testing.T) {
	const file, tree = "/ref/a", "/ref/"
	const gone, down = 0, -1 // or else the time that is listed. That of the ETag is 5
	for name, c := range map[string]struct {
		at          string
		first, then int64 // up to the end of one read, and in the next
		want        error
	}{
		"it has left the tree":       {tree, 5, gone, ErrChanged},
		"it has left its folder":     {file, 5, gone, ErrChanged},
		"it has got an older time":   {file, 5, 4, ErrChanged},
		"it was never listed":        {file, gone, gone, nil},
		"the listing is from before": {file, 4, 4, nil},
		"and is then from after":     {file, 4, 6, ErrChanged},
		"the folder never answers":   {file, down, down, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var now atomic.Int64
				now.Store(c.first)
				src := inMemory(t, c.at, func(w http.ResponseWriter, r *http.Request) {
					switch modified := now.Load(); {
					case r.URL.Path == file:
						if asNginx(w, 1, 5); r.Method == http.MethodGet {
							w.Write([]byte{1})
						}
					case modified == down:
						w.WriteHeader(http.StatusServiceUnavailable)
					default:
						w.Header().Set("Content-Type", "application/json")
						fmt.Fprintf(w, "[%s]", listed(map[bool]string{true: "b", false: "a"}[modified == gone], 1, modified))
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				reader, _ := countingReader(src)
				f := mustList(t, src)[0]
				must(t, reader.Read(ctx, f, 0, make([]byte, 1), nil))
				now.Store(c.then)
				if err := reader.Read(ctx, f, 0, make([]byte, 1), nil); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestReadsShareAListingAndACrowdedFolderIsSpared(t *testing.T) {
	const readers, rounds = 16, 3
	for files, most := range map[int]int64{crowd: readers * rounds, crowd + 1: 1} {
		var entries []string
		for n := range files {
			entries = append(entries, listed(fmt.Sprint(n), 1, 1))
		}
		var listings atomic.Int64
		src := inMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/" {
				listings.Add(1)
				fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
			} else if asNginx(w, 1, 1); r.Method == http.MethodGet {
				w.Write([]byte{1})
			}
		})
		all := mustList(t, src)
		listings.Store(0)
		reader, _ := countingReader(src)
		for range rounds {
			var reads sync.WaitGroup
			for _, f := range all[:readers] {
				reads.Go(func() {
					if err := reader.Read(t.Context(), f, 0, make([]byte, 1), nil); err != nil {
						t.Error(err)
					}
				})
			}
			reads.Wait()
		}
		if n := listings.Load(); n > most || n < min(most, rounds) {
			t.Errorf("a folder of %d files was listed %d times", files, n)
		}
	}
}

// As under nginx's "limit_conn 1", a request is refused until the last one's answer has been taken.
func TestAnEncodedFileIsReadThoughOnlyOneRequestIsAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		var refusals atomic.Int64
		src := inMemory(t, "/file.gz", func(w http.ResponseWriter, r *http.Request) {
			if busy.Load() && refusals.Add(1) < 100 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.Header().Set("Content-Encoding", "gzip")
			w.Header().Set("ETag", `"v1"`)
			if w.Header().Set("Content-Length", fmt.Sprint(chunk)); r.Method == http.MethodGet {
				busy.Store(true)
				w.Write(make([]byte, chunk))
				busy.Store(false)
			}
		})
		reader, books := countingReader(src)
		must(t, reader.Read(t.Context(), mustList(t, src)[0], 0, make([]byte, chunk), nil))
		if refusals.Load() >= 100 || books.Load() != 1 {
			t.Errorf("refused %d times, and charged %d chunks", refusals.Load(), books.Load())
		}
	})
}

func TestAnETagThatLooksLikeAHashIsDoubtedFromAServerOfPlainFiles(t *testing.T) {
	md5 := `"` + strings.Repeat("ab", 16) + `"`
	for name, c := range map[string]struct {
		headers []string
		want    bool
	}{
		"an MD5":          {[]string{"ETag", md5}, true},
		"a longer hash":   {[]string{"ETag", `"` + strings.Repeat("ab", 32) + `"`}, true},
		"S3":              {[]string{"ETag", md5, "X-Amz-Request-Id", "1"}, false},
		"S3 behind a CDN": {[]string{"ETag", md5, "X-Amz-Server-Side-Encryption", "AES256"}, false},
	} {
		f := mustList(t, mustNew(t, serve(t, canned(200, "x", append(c.headers, "Last-Modified", httpTime(1e9))...))+"file"))[0]
		if VersionIsMtime(f) != c.want {
			t.Errorf("%s: %t", name, !c.want)
		}
	}
}
