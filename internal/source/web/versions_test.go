package web_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// These tests are of vaults whose answers do not fit each other.

// takes lets time pass in a handler, and reports whether the client is still there.
func takes(r *http.Request, d time.Duration) bool {
	select {
	case <-r.Context().Done():
		return false
	case <-time.After(d):
		return true
	}
}

func listed(name string, size int, mtime int64) string {
	return fmt.Sprintf(`{"name":%q,"type":"file","size":%d,"mtime":%q}`, name, size, HttpTime(mtime))
}

func TestAStaleCacheIsWaitedOutButNeverBelieved(t *testing.T) {
	t.Parallel()
	const monday, tuesday = 100_000, 200_000
	for _, etags := range []string{"nginx's", "another server's", "nginx's, and no time"} {
		for _, life := range []time.Duration{time.Minute, 24 * time.Hour} {
			faketime.Test(t, func(t *testing.T) {
				began := time.Now()
				l, err := ListToTheEnd(t, InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
					mtime := int64(tuesday)
					if r.URL.Path == "/" {
						fmt.Fprintf(w, "[%s,%s]", listed("genome", 5, tuesday), listed("index", 5, tuesday))
						return
					} else if r.URL.Path == "/index" && time.Since(began) < life {
						mtime = monday
					}
					if AsNginx(w, 5, mtime); etags == "another server's" {
						w.Header().Set("ETag", fmt.Sprintf(`"v%d"`, mtime))
					} else if etags != "nginx's" {
						w.Header().Del("Last-Modified")
					}
				}))
				if life == time.Minute && (err != nil || l.Files[0].Version != l.Files[1].Version) ||
					life != time.Minute && (!source.Fatal(err) || !strings.Contains(err.Error(), `"index"`)) {
					t.Errorf("ETags are %s, and the cache lasts %v: listed %+v, with the error %v", etags, life, l.Files, err)
				}
			})
		}
	}
}

// Until its second is over, a file can be written again and keep its ETag.
func TestAListingOutlastsTheSecondOfItsNewestFile(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/", "/file"} {
		faketime.Test(t, func(t *testing.T) {
			written := time.Now().Unix()
			MustList(t, InMemory(t, path, func(w http.ResponseWriter, r *http.Request) {
				if w.Header().Set("Date", HttpTime(time.Now().Unix())); r.URL.Path == "/" {
					fmt.Fprintf(w, "[%s]", listed("file", 5, written))
				} else {
					AsNginx(w, 5, written)
				}
			}))
			if time.Now().Unix() == written {
				t.Errorf("%s could be read while its ETag proved nothing", path)
			}
		})
	}
}

func TestAnIndexFileIsNoEmptyListing(t *testing.T) {
	t.Parallel()
	const nginxs = "[\r\n\r\n]"
	for name, c := range map[string]struct {
		folder  http.HandlerFunc
		refused bool
	}{
		"a file":                   {Canned(200, "[]\n", "Last-Modified", HttpTime(1), "ETag", `"1-3"`), true},
		"one with another ETag":    {Canned(200, "[]", "Last-Modified", HttpTime(1), "ETag", `"v"`), true},
		"a listing that was saved": {Canned(200, nginxs, "Last-Modified", HttpTime(1), "ETag", `"1-6"`), true},
		"a listing":                {Canned(200, nginxs), false},
		"one from a cache":         {Canned(200, nginxs, "Last-Modified", HttpTime(1), "ETag", `"v"`), false},
	} {
		mux := http.NewServeMux()
		mux.Handle("/{$}", Canned(200, `[{"name":"panel","type":"directory"}]`))
		mux.Handle("/panel/", c.folder)
		if _, err := MustNew(t, Serve(t, mux)).List(t.Context()); (err != nil) != c.refused || c.refused && (!source.Fatal(err) || !strings.Contains(err.Error(), "/panel/")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFileIsNotEmptyByHEADAlone(t *testing.T) {
	t.Parallel()
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodHead:
			Canned(200, "", "ETag", `"v"`, "Content-Length", "0")(w, r)
		case r.URL.Path == "/":
			io.WriteString(w, `[{"name":"full","type":"file"}]`)
		case strings.HasSuffix(r.URL.Path, "full"):
			Canned(206, "x", "ETag", `"v"`, "Content-Range", "bytes 0-0/9")(w, r)
		default:
			w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
		}
	})
	bucket := ServeS3(t, handler)
	web := Serve(t, handler)
	for _, base := range []string{web, "s3://bucket/"} {
		for name, full := range map[string]bool{"full": true, "empty": false} {
			_, alone := MustNew(t, base+name, bucket).List(t.Context())
			_, _, hidden := source.Unlisted(t.Context(), MustNew(t, base, bucket), nil, []string{"." + name})
			if source.Fatal(alone) != full || source.Fatal(hidden) != full || !full && errors.Join(alone, hidden) != nil {
				t.Errorf("%s%s: alone, %v; hidden in a tree, %v", source.Redact(base), name, alone, hidden)
			}
		}
	}
	if _, err := MustNew(t, web, bucket).List(t.Context()); !source.Fatal(err) {
		t.Errorf("listed with no size: %v", err)
	}
}

// ranged returns the bytes that a request asks for, and sets the headers that go with them, but for their length.
func ranged(w http.ResponseWriter, r *http.Request, data []byte) []byte {
	var from, last int
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last)
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, last, len(data)))
	return data[from : last+1]
}

func TestOnlyTheRangeItselfIsTaken(t *testing.T) {
	t.Parallel()
	data := RandomBytes(9 * Chunk)
	other := bytes.Repeat([]byte("z"), 9*Chunk)
	for name, c := range map[string]struct {
		body             []byte // nil is the range
		sized            bool
		encoding, stored string
		webOnly          bool
	}{
		"the range, with no length":   {},
		"the range, stored encoded":   {sized: true, encoding: "gzip", stored: "gzip"},
		"the whole file":              {body: data},
		"shorter":                     {body: other[:2*Chunk], sized: true},
		"compressed":                  {body: other[:2*Chunk], encoding: "gzip"},
		"compressed, to as many":      {body: other[:4*Chunk], encoding: "gzip"},
		"compressed, with a length":   {body: other[:4*Chunk], encoding: "gzip", sized: true, webOnly: true},
		"encoded, and with no length": {encoding: "gzip", stored: "gzip", webOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			var gets atomic.Int64
			handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", `"v"`)
				encoding, body := c.stored, data
				if r.Method == http.MethodGet {
					if encoding, body = c.encoding, ranged(w, r, data); c.body != nil {
						body = c.body
					}
				}
				if encoding != "" {
					w.Header().Set("Content-Encoding", encoding)
				}
				if c.sized || r.Method == http.MethodHead {
					w.Header().Set("Content-Length", fmt.Sprint(len(body)))
				}
				if r.Method == http.MethodGet && gets.Add(1) > 10 {
					w.WriteHeader(http.StatusForbidden) // it would go on for ever
				} else if r.Method == http.MethodGet {
					w.WriteHeader(http.StatusPartialContent)
					w.(http.Flusher).Flush()
					w.Write(body)
				}
			})
			bucket := ServeS3(t, handler)
			for _, url := range []string{Serve(t, handler) + "file", "s3://bucket/file"} {
				if c.webOnly && strings.HasPrefix(url, "s3:") {
					continue
				}
				src, buf, kept := MustNew(t, url, bucket), make([]byte, 4*Chunk), 0
				reader, _ := CountingReader(src)
				err := reader.Read(t.Context(), MustList(t, src)[0], 2*Chunk, buf, func(n int) { kept = n })
				if c.body == nil && (err != nil || !bytes.Equal(buf, data[2*Chunk:6*Chunk])) || c.body != nil && (!errors.Is(err, source.ErrUnsupported) || kept > 0) {
					t.Errorf("%s: kept %d bytes, with the error %v", source.Redact(url), kept, err)
				}
			}
		})
	}
}

// None of an answer with no length is kept until its end, so the requests must shrink until one gets there.
func TestAWayThatCutsLongAnswersIsOutlasted(t *testing.T) {
	t.Parallel()
	data := RandomBytes(8 * Chunk)
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v"`)
		body := ranged(w, r, data)
		w.WriteHeader(http.StatusPartialContent)
		w.Write(body[:min(len(body), 2*Chunk)])
		if w.(http.Flusher).Flush(); len(body) > 2*Chunk {
			panic(http.ErrAbortHandler)
		}
	}))+"file")
	reader, books := CountingReader(src)
	buf := make([]byte, len(data))
	Must(t, reader.Read(t.Context(), dataset.File{Size: 8 * Chunk, Object: "/file", Version: `"v"`}, 0, buf, nil))
	if !bytes.Equal(buf, data) || books.Load() > 3*8 {
		t.Errorf("wrong bytes, or %d chunks were charged", books.Load())
	}
}

// The server sends a chunk each minute, from the file as it is by then. It refuses every other HEAD.
func TestNoChunkIsKeptThatCameAfterAnOverwrite(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]time.Duration{"early": 90 * time.Second, "before the last chunk": 210 * time.Second, "never": time.Hour} {
		faketime.Test(t, func(t *testing.T) {
			began := time.Now()
			version := func() int64 { return 1 + min(int64(time.Since(began)/after), 1) }
			var heads atomic.Int64
			src := InMemory(t, "/file", func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead && heads.Add(1)%2 == 0 {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				if AsNginx(w, 4*Chunk, version()); r.Method == http.MethodGet {
					w.WriteHeader(http.StatusOK)
					for n := 0; n < 4 && takes(r, time.Minute); n++ {
						w.Write(bytes.Repeat([]byte{byte(version())}, Chunk))
					}
				}
			})
			reader, books := CountingReader(src)
			reader.IdleTimeout = 5 * time.Minute
			buf, kept := make([]byte, 4*Chunk), 0
			err := reader.Read(t.Context(), MustList(t, src)[0], 0, buf, func(n int) { kept = n })
			if want := min(int(after/time.Minute), 4); kept != want*Chunk || slices.Contains(buf[:kept], 2) || books.Load() != 4 ||
				want < 4 && !errors.Is(err, source.ErrChanged) || want == 4 && err != nil {
				t.Errorf("%s: kept %d bytes for %d chunks, with the error %v", name, kept, books.Load(), err)
			}
			time.Sleep(time.Hour) // for the handler to end
		})
	}
}

func TestAnETagThatSpellsItsMtimeIsKnownForOne(t *testing.T) {
	t.Parallel()
	const mtime = 1_700_000_000
	for etag, want := range map[string]bool{
		`"s44we8apsw"`: true, `"60a24181e4000"`: true, `"1c20-60a24181e4123"`: true, `"1700000000.25"`: true, `"1700000000123"`: true,
		`"1700000000.123456-1-2893471234-and-more"`: true, `"2379772611"`: false, `"6553f0ff0123456789abcdef01234567"`: false,
	} {
		// From an object store, as any ETag of a server of plain files is doubted.
		f := MustList(t, MustNew(t, Serve(t, Canned(200, "x", "ETag", etag, "Last-Modified", HttpTime(mtime), "X-Ms-Request-Id", "1"))+"file"))[0]
		if source.VersionIsMtime(f) != want {
			t.Errorf("%s: %t", etag, !want)
		}
	}
}

func TestAShortETagIsDoubtedOnlyFromAServerOfPlainFiles(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		headers []string
		want    bool
	}{
		"lighttpd":               {[]string{"ETag", `"2379772611"`, "Last-Modified", HttpTime(1e9)}, true},
		"Caddy, with mtime 0":    {[]string{"ETag", `"01"`}, true},
		"a vault with no mtimes": {[]string{"ETag", `"v17"`}, false},
		"an object store":        {[]string{"ETag", `"0x8D4BCC2E4835CD0"`, "Last-Modified", HttpTime(1e9), "X-Ms-Request-Id", "1"}, false},
	} {
		if f := MustList(t, MustNew(t, Serve(t, Canned(200, "x", c.headers...))+"file"))[0]; source.VersionIsMtime(f) != c.want {
			t.Errorf("%s: %t", name, !c.want)
		}
	}
}

// The cache has the last version, and asks the vault only if it is told to.
func TestACacheOnTheWayIsToldToAskTheVault(t *testing.T) {
	t.Parallel()
	cache := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		version := "old"
		if r.Header.Get("Cache-Control") == "no-cache" {
			version = "new"
		}
		w.Header().Set("ETag", `"`+version+`"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(version))
	})
	bucket := ServeS3(t, cache)
	if f := MustList(t, MustNew(t, "s3://bucket/file", bucket))[0]; f.Version != `"new"` {
		t.Errorf("S3 lists %+v", f)
	}
	src := MustNew(t, Serve(t, cache)+"file")
	sealFile, _, err := src.Seal(t.Context())
	Must(t, err)
	reader, books := CountingReader(src)
	for _, f := range []dataset.File{MustList(t, src)[0], sealFile} {
		buf := make([]byte, 3)
		if err := reader.Read(t.Context(), f, 0, buf, nil); err != nil || string(buf) != "new" || books.Swap(0) != 1 {
			t.Errorf("%+v reads %q: %v", f, buf, err)
		}
	}
}
