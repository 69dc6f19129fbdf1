package web_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/source/web"
)

// cachedNginx has a file of four chunks, sent one a minute, and overwritten after the first. Its ETag never shows that.
func cachedNginx(t *testing.T, at string, lists bool) source.Source {
	began := time.Now()
	version := func() int64 { return 1 + min(int64(time.Since(began)/(90*time.Second)), 1) }
	return InMemory(t, at, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case path.Base(r.URL.Path) == "a file":
			if AsNginx(w, 4*Chunk, 1); r.Method == http.MethodGet {
				w.WriteHeader(http.StatusOK)
				for n := 0; n < 4 && takes(r, time.Minute); n++ {
					w.Write(bytes.Repeat([]byte{byte(version())}, Chunk))
				}
			}
		case lists && r.URL.Path == "/ref/":
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, "[%s]", listed("a file", 4*Chunk, version()))
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	})
}

func readCached(t *testing.T, at string, lists bool) (kept []byte, err error) {
	src := cachedNginx(t, at, lists)
	reader, _ := CountingReader(src)
	reader.IdleTimeout = 5 * time.Minute
	buf := make([]byte, 4*Chunk)
	err = reader.Read(t.Context(), MustList(t, src)[0], 0, buf, func(n int) { kept = buf[:n] })
	time.Sleep(time.Hour) // for the handler to end
	return kept, err
}

func TestAnOverwriteThatACacheHidesIsSeenInTheListing(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"/ref/", "/ref/a%20file"} {
		faketime.Test(t, func(t *testing.T) {
			if kept, err := readCached(t, at, true); !errors.Is(err, source.ErrChanged) || !bytes.Equal(kept, bytes.Repeat([]byte{1}, Chunk)) {
				t.Errorf("%s: kept %d bytes, with the error %v", at, len(kept), err)
			}
		})
	}
}

func TestAnOverwriteThatACacheHidesIsSeenWithNoListing(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*testing.T) ([]byte, error){
		"its folder is not listed": func(t *testing.T) ([]byte, error) { return readCached(t, "/ref/a%20file", false) },
		"its crowd's mirror is dead by the last listing": cachedFile{
			at: "/ref/", path: "/ref/a", written: 90 * time.Second, others: web.Crowd, turns: true, dies: true}.read,
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) { knownbug.Expect(t, "cached-overwrite-blends", blended(read(t))) })
		})
	}
}

func TestAnOverwriteInACrowdIsSeenThoughLatestThenLeadsToAnotherRelease(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		c := cachedFile{at: "/latest/", path: "/ref/a", written: 90 * time.Second, others: web.Crowd, released: true}
		if kept, err := c.read(t); !errors.Is(err, source.ErrChanged) || slices.Contains(kept, 2) {
			t.Errorf("kept %d bytes, with the error %v", len(kept), err)
		}
	})
}

func blended(kept []byte, err error) error {
	if err == nil && slices.Contains(kept, 1) && slices.Contains(kept, 2) {
		return errors.New("a read gave chunks of two versions")
	}
	return nil
}

func TestWhatAFoldersListingSaysOfAFileThatIsServedAsBefore(t *testing.T) {
	t.Parallel()
	const file, tree = "/ref/a", "/ref/"
	const gone, down = 0, -1 // or else the time that is listed. That of the ETag is 5
	for name, c := range map[string]struct {
		at          string
		first, then int64 // up to the end of one read, and in the next
		want        error
	}{
		"it has left the tree":       {tree, 5, gone, source.ErrChanged},
		"it has left its folder":     {file, 5, gone, source.ErrChanged},
		"it has got an older time":   {file, 5, 4, source.ErrChanged},
		"it was never listed":        {file, gone, gone, nil},
		"the listing is from before": {file, 4, 4, nil},
		"and is then from after":     {file, 4, 6, source.ErrChanged},
		"the folder never answers":   {file, down, down, nil},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				var now atomic.Int64
				now.Store(c.first)
				src := InMemory(t, c.at, func(w http.ResponseWriter, r *http.Request) {
					switch modified := now.Load(); {
					case r.URL.Path == file:
						if AsNginx(w, 1, 5); r.Method == http.MethodGet {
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
				reader, _ := CountingReader(src)
				f := MustList(t, src)[0]
				Must(t, reader.Read(ctx, f, 0, make([]byte, 1), nil))
				now.Store(c.then)
				if err := reader.Read(ctx, f, 0, make([]byte, 1), nil); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestReadsShareAListingAndACrowdedFolderIsSpared(t *testing.T) {
	t.Parallel()
	const readers, rounds = 16, 3
	for files, most := range map[int]int64{web.Crowd: readers * rounds, web.Crowd + 1: 1} {
		var entries []string
		for n := range files {
			entries = append(entries, listed(fmt.Sprint(n), 1, 1))
		}
		var listings atomic.Int64
		src := InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/" {
				listings.Add(1)
				fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
			} else if AsNginx(w, 1, 1); r.Method == http.MethodGet {
				w.Write([]byte{1})
			}
		})
		all := MustList(t, src)
		listings.Store(0)
		reader, _ := CountingReader(src)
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

func TestACrowdedFolderIsSparedThoughTheWholeTreeIsRedirected(t *testing.T) {
	t.Parallel()
	var entries []string
	for n := range web.Crowd + 1 {
		entries = append(entries, listed(fmt.Sprint(n), 1, 1))
	}
	var listings atomic.Int64
	src := InMemory(t, "/latest/", func(w http.ResponseWriter, r *http.Request) {
		if rest, moved := strings.CutPrefix(r.URL.Path, "/latest/"); moved {
			w.Header().Set("Location", "http://mirror/ref/"+rest)
			w.WriteHeader(http.StatusFound)
		} else if r.URL.Path == "/ref/" {
			listings.Add(1)
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
		} else if AsNginx(w, 1, 1); r.Method == http.MethodGet {
			w.Write([]byte{1})
		}
	})
	files := MustList(t, src)
	reader, _ := CountingReader(src)
	Must(t, reader.Read(t.Context(), files[0], 0, make([]byte, 1), nil))
	listings.Store(0)
	for _, f := range files[1:20] {
		Must(t, reader.Read(t.Context(), f, 0, make([]byte, 1), nil))
	}
	if n := listings.Load(); n > 0 {
		t.Errorf("it was listed %d more times", n)
	}
}

// As under nginx's "limit_conn 1", a request is refused until the last one's answer has been taken.
func TestAnEncodedFileIsReadThoughOnlyOneRequestIsAllowed(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		var refusals atomic.Int64
		src := InMemory(t, "/file.gz", func(w http.ResponseWriter, r *http.Request) {
			if busy.Load() && refusals.Add(1) < 100 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.Header().Set("Content-Encoding", "gzip")
			w.Header().Set("ETag", `"v1"`)
			if w.Header().Set("Content-Length", fmt.Sprint(Chunk)); r.Method == http.MethodGet {
				busy.Store(true)
				w.Write(make([]byte, Chunk))
				busy.Store(false)
			}
		})
		reader, books := CountingReader(src)
		Must(t, reader.Read(t.Context(), MustList(t, src)[0], 0, make([]byte, Chunk), nil))
		if refusals.Load() >= 100 || books.Load() != 1 {
			t.Errorf("refused %d times, and charged %d chunks", refusals.Load(), books.Load())
		}
	})
}

func TestAnETagThatLooksLikeAHashIsDoubtedFromAServerOfPlainFiles(t *testing.T) {
	t.Parallel()
	md5 := `"` + SomeMD5 + `"`
	for name, c := range map[string]struct {
		headers []string
		want    bool
	}{
		"an MD5":          {[]string{"ETag", md5}, true},
		"a longer hash":   {[]string{"ETag", `"` + strings.Repeat("ab", 32) + `"`}, true},
		"S3":              {[]string{"ETag", md5, "X-Amz-Request-Id", "1"}, false},
		"S3 behind a CDN": {[]string{"ETag", md5, "X-Amz-Server-Side-Encryption", "AES256"}, false},
	} {
		f := MustList(t, MustNew(t, Serve(t, Canned(200, "x", append(c.headers, "Last-Modified", HttpTime(1e9))...))+"file"))[0]
		if source.VersionIsMtime(f) != c.want {
			t.Errorf("%s: %t", name, !c.want)
		}
	}
}

// A cachedFile has four chunks, which are sent one a minute. Until its cache's life is over it is served as it was opened.
type cachedFile struct {
	at, path string        // what the peer is given, and where that leads
	others   int           // files in its folder
	size     int           // if more than those four chunks
	written  time.Duration // when it is overwritten
	renamed  bool          // in the same moment
	restored time.Duration // when it gets its old bytes and time back, if ever
	life     time.Duration
	apart    bool   // the tree has a listing of its own, and only the file is redirected
	aside    string // where the file alone is redirected under its own path: a host or a query
	turns    bool   // all is redirected to one mirror, and after the read to another that has not been written to
	dies     bool   // and the first then only fails
	released bool   // after the read, /latest/ leads to another release
}

func (c cachedFile) read(t *testing.T) (kept []byte, err error) {
	began, size := time.Now(), max(c.size, 4*Chunk)
	version := func() int64 {
		if age := time.Since(began); age >= c.written && (c.restored == 0 || age < c.restored) {
			return 2
		}
		return 1
	}
	folder := path.Dir(c.path) + "/"
	var read atomic.Bool
	src := InMemory(t, c.at, func(w http.ResponseWriter, r *http.Request) {
		switch rest, moved := strings.CutPrefix(r.URL.Path, "/latest/"); {
		case moved && rest == "" && c.apart:
			fmt.Fprintf(w, "[%s]", listed("a", size, 1))
		case c.aside != "" && r.URL.String() == "http://vault"+c.path:
			http.Redirect(w, r, c.aside, http.StatusFound)
		case c.turns && r.URL.Host == "vault":
			http.Redirect(w, r, map[bool]string{false: "http://mirror", true: "http://other"}[read.Load()]+r.URL.RequestURI(), http.StatusFound)
		case c.dies && r.URL.Host == "mirror" && read.Load():
			w.WriteHeader(http.StatusBadGateway)
		case moved && c.released && read.Load():
			http.Redirect(w, r, "/next/"+rest, http.StatusFound)
		case r.URL.Path == "/next/":
			fmt.Fprintf(w, "[%s]", listed("a", size, 3))
		case moved:
			w.Header().Set("Location", folder+rest)
			w.WriteHeader(http.StatusFound)
		case r.URL.Path == folder:
			entries := []string{listed(map[bool]string{false: "a", true: "b"}[c.renamed && version() == 2], size, version())}
			if strings.HasPrefix(c.aside, "http://mirror") && r.URL.Host == "vault" || r.URL.Host == "other" { // which has not been written to
				entries[0] = listed("a", size, 1)
			}
			for n := range c.others {
				entries = append(entries, listed(fmt.Sprint("z", n), 1, 1))
			}
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
		case strings.HasPrefix(r.URL.Path, folder+"z"):
			AsNginx(w, 1, 1)
		case r.URL.Path != c.path, c.life > 0 && time.Since(began) > c.life:
			w.WriteHeader(http.StatusNotFound)
		case r.Method == http.MethodHead:
			AsNginx(w, size, 1)
		default:
			AsNginx(w, size, 1)
			w.Header().Set("Content-Length", fmt.Sprint(4*Chunk))
			w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", 4*Chunk-1, size))
			w.WriteHeader(http.StatusPartialContent)
			for n := 0; n < 4 && takes(r, time.Minute); n++ {
				w.Write(bytes.Repeat([]byte{byte(version())}, Chunk))
			}
		}
	})
	reader, _ := CountingReader(src)
	reader.IdleTimeout = 5 * time.Minute
	buf := make([]byte, 4*Chunk)
	files := MustList(t, src)
	err = reader.Read(t.Context(), files[0], 0, buf, func(n int) { kept = buf[:n] })
	read.Store(true)
	if folders := src.Traits().Rechecker.Unconfirmed(dataset.ListOf(files)); err == nil && len(folders) > 0 {
		if _, err = src.Traits().Rechecker.Recheck(t.Context(), dataset.ListOf(files), folders[0]); err != nil {
			kept = nil // as the node drops it
		}
	}
	time.Sleep(time.Hour) // for the handler to end
	return kept, err
}

func TestNoCachedOverwriteIsKeptWhereSomeListingCanShowIt(t *testing.T) {
	t.Parallel()
	const early, late = 30 * time.Second, 90 * time.Second // before the first chunk, and after
	for name, c := range map[string]cachedFile{
		"it is renamed in the first read":            {at: "/ref/a", written: early, renamed: true},
		"it was renamed before this peer began":      {at: "/ref/a", renamed: true, life: 100 * time.Second},
		"a file is redirected":                       {at: "/latest/a", written: late},
		"a tree is redirected":                       {at: "/latest/", written: late},
		"a crowded tree is redirected":               {at: "/latest/", written: late, others: web.Crowd},
		"a tree's file is redirected into a crowd":   {at: "/latest/", written: late, others: web.Crowd, apart: true},
		"a file in a crowd gets a query":             {at: "/ref/", written: late, others: web.Crowd, aside: "/ref/a?dl=1"},
		"a file in a crowd is read from a mirror":    {at: "/ref/", written: late, others: web.Crowd, aside: "http://mirror/ref/a"},
		"a crowd is read from mirrors in turn":       {at: "/ref/", written: late, others: web.Crowd, turns: true},
		"a single file is in a crowd":                {at: "/ref/a", written: late, others: web.Crowd},
		"a large file in a crowd gets its time back": {at: "/ref/", written: late, restored: late + time.Minute, others: web.Crowd, size: 2 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				c.path = "/ref/a"
				if kept, err := c.read(t); !errors.Is(err, source.ErrChanged) || slices.Contains(kept, 2) {
					t.Errorf("kept %d bytes, with the error %v", len(kept), err)
				}
			})
		})
	}
}

func TestAFolderOnAnotherHostIsNotShownTheCredentials(t *testing.T) {
	t.Parallel()
	var listings atomic.Int64
	src := InMemoryAt(t, "http://ada:"+Secret+"@vault/a", source.Options{}, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Host == "vault":
			w.Header().Set("Location", "http://mirror/ref/a")
			w.WriteHeader(http.StatusFound)
		case r.Header.Get("Authorization") != "":
			t.Errorf("%s was sent the credentials", r.URL)
		case r.URL.Path == "/ref/":
			listings.Add(1)
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, "[%s]", listed("a", 1, 1))
		default:
			if AsNginx(w, 1, 1); r.Method == http.MethodGet {
				w.Write([]byte{1})
			}
		}
	})
	reader, _ := CountingReader(src)
	if Must(t, reader.Read(t.Context(), MustList(t, src)[0], 0, make([]byte, 1), nil)); listings.Load() == 0 {
		t.Error("its folder was never listed")
	}
}

func TestATreesFilesMayBeRedirectedToAHostThatListsNothing(t *testing.T) {
	t.Parallel()
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		switch atVault, folder := r.URL.Host == "vault", r.URL.Path == "/ref/"; {
		case atVault && folder:
			fmt.Fprintf(w, "[%s]", listed("a", 1, 1))
		case atVault:
			w.Header().Set("Location", "http://mirror/ref/a")
			w.WriteHeader(http.StatusFound)
		case folder:
			w.WriteHeader(http.StatusForbidden)
		default:
			if AsNginx(w, 1, 1); r.Method == http.MethodGet {
				w.Write([]byte{1})
			}
		}
	})
	reader, _ := CountingReader(src)
	Must(t, reader.Read(t.Context(), MustList(t, src)[0], 0, make([]byte, 1), nil))
}

func TestASelectedFileOfACrowdedFolderIsRechecked(t *testing.T) {
	t.Parallel()
	var entries []string
	for n := range web.Crowd + 1 {
		entries = append(entries, listed(fmt.Sprint(n), Chunk, 1))
	}
	src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ref/" {
			Canned(200, "["+strings.Join(entries, ",")+"]", "Content-Type", "application/json")(w, r)
		} else {
			AsNginx(w, Chunk, 1)
		}
	})
	if folders := src.Traits().Rechecker.Unconfirmed(dataset.ListOf(MustList(t, src)[:1])); len(folders) != 1 {
		t.Errorf("it would list %d folders before done", len(folders))
	}
}

func TestAnOverwriteIsSeenInAFolderThatGrowsIntoACrowd(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"/ref/", "/latest/"} {
		var grown atomic.Int64
		src := InMemory(t, at, func(w http.ResponseWriter, r *http.Request) {
			if name, ok := strings.CutPrefix(r.URL.Path, "/latest/"); ok {
				http.Redirect(w, r, "/ref/"+name, http.StatusFound)
			} else if r.URL.Path == "/ref/" {
				var entries []string
				for n := range 1 + grown.Load()*web.Crowd {
					entries = append(entries, listed(fmt.Sprint(n), 1, 1+grown.Load()))
				}
				Canned(200, "["+strings.Join(entries, ",")+"]", "Content-Type", "application/json")(w, r)
			} else if AsNginx(w, 1, 1); r.Method == http.MethodGet {
				w.Write([]byte{1})
			}
		})
		all, rechecker := MustList(t, src), src.Traits().Rechecker
		grown.Store(1)
		reader, _ := CountingReader(src)
		err := reader.Read(t.Context(), all[0], 0, make([]byte, 1), nil)
		if folders := rechecker.Unconfirmed(dataset.ListOf(all)); err == nil && len(folders) > 0 {
			_, err = rechecker.Recheck(t.Context(), dataset.ListOf(all), folders[0])
		}
		if !errors.Is(err, source.ErrChanged) {
			t.Errorf("at %s the overwrite gives %v", at, err)
		}
	}
}

func TestAReadFromLighttpdIsConfirmedAfterItsTick(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var overwritten atomic.Pointer[time.Time]
		src := InMemory(t, "/a", func(w http.ResponseWriter, r *http.Request) {
			AsNginx(w, 2*Chunk, 1)
			w.Header().Set("Server", "lighttpd/1.4.69")
			w.Header().Set("ETag", `"1234567"`)
			if at := overwritten.Load(); at != nil && time.Since(*at) >= time.Second {
				w.Header().Set("ETag", `"7654321"`)
			}
			if r.Method == http.MethodGet {
				overwritten.Store(new(time.Now()))
				w.Write(slices.Concat(bytes.Repeat([]byte{1}, Chunk), bytes.Repeat([]byte{2}, Chunk)))
			}
		})
		reader, _ := CountingReader(src)
		if err := reader.Read(t.Context(), MustList(t, src)[0], 0, make([]byte, 2*Chunk), nil); !errors.Is(err, source.ErrChanged) {
			t.Errorf("the read of a blend ended with %v", err)
		}
	})
}

func TestADigestThatOnlyAReadShowsIsChecked(t *testing.T) {
	t.Parallel()
	for sent, want := range map[string]error{"sound": nil, "flaws": source.ErrInconsistent} {
		src := InMemory(t, "/a", func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("ETag", `"v1"`); r.Method == http.MethodGet {
				sum := sha256.Sum256([]byte("sound"))
				w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
			}
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(sent))
		})
		reader, _ := CountingReader(src)
		if err := reader.Read(t.Context(), MustList(t, src)[0], 0, make([]byte, len(sent)), nil); !errors.Is(err, want) {
			t.Errorf("the read of %q ended with %v", sent, err)
		}
	}
}

func TestChunksThatAwaitTheirConfirmationOutlastAStop(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var served atomic.Bool
	src := InMemory(t, "/a", func(w http.ResponseWriter, r *http.Request) {
		if served.Load() {
			stop()
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		served.Store(r.Header.Get("Range") != "")
		w.Header().Set("ETag", `"1234567"`)
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(make([]byte, Chunk)))
	})
	reader, _ := CountingReader(src)
	lost := errors.New("a chunk was paid for, and not handed on to be kept")
	if err := reader.Read(ctx, MustList(t, src)[0], 0, make([]byte, Chunk), func(int) { lost = nil }); !served.Load() {
		t.Fatal(err)
	}
	knownbug.Expect(t, "unconfirmed-reads-are-rebought", lost)
}
