package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/source/backend"
	. "mete/internal/source/sourcetest"
)

// The server lists no folder until it has been asked for several.
func TestFoldersAreListedSideBySide(t *testing.T) {
	t.Parallel()
	var waiting atomic.Int64
	enough := make(chan struct{})
	release := sync.OnceFunc(func() { close(enough) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			var folders []string
			for n := range 40 {
				folders = append(folders, fmt.Sprintf(`{"name":"%d","type":"directory"}`, n))
			}
			fmt.Fprintf(w, "[%s]", strings.Join(folders, ","))
			return
		}
		if waiting.Add(1) == 8 {
			release()
		}
		select {
		case <-enough:
			fmt.Fprint(w, "[]")
		case <-time.After(time.Minute):
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	if files := MustList(t, MustNew(t, server.URL+"/")); len(files) != 40 {
		t.Errorf("listed %+v", files)
	}
}

// Only an ETag that follows from the listing is remembered. Any other file gets a page.
func TestAFileOfWhichTheListingSaysTooLittleIsWatched(t *testing.T) {
	t.Parallel()
	var version atomic.Int64
	var plainHeads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const entry = `{"name":%q,"type":"file","size":1,"mtime":"Thu, 01 Jan 1970 00:00:16 GMT"}`
		switch r.URL.Path {
		case "/":
			fmt.Fprintf(w, "["+entry+","+entry+"]", "odd", "plain")
			return
		case "/plain":
			plainHeads.Add(1)
			w.Header().Set("ETag", `"10-1"`)
		default:
			w.Header().Set("ETag", fmt.Sprintf(`"v%d"`, version.Load()))
		}
		w.Header().Set("Content-Length", "1")
	}))
	defer server.Close()
	src := MustNew(t, server.URL+"/")
	l, err := src.List(t.Context())
	if Must(t, err); len(l.Pages) != 2 || MustPeek(t, src, l.Pages[1]) != l.Pages[1].Sum {
		t.Fatalf("pages %+v", l.Pages)
	}
	version.Add(1)
	if MustPeek(t, src, l.Pages[1]) == l.Pages[1].Sum || MustList(t, src)[0].Version != `"v1"` || plainHeads.Load() != 1 {
		t.Errorf("the change was missed, or the other file was asked for again (%d times in all)", plainHeads.Load())
	}
}

// The server's ETags are nginx's, except in the folder that the test names.
// A headCounter counts the HEADs of a server whose files all have one size and time.
type headCounter struct {
	alike          bool // so are its answers, as with nginx. Each may then be asked for once more
	asked          sync.Map
	first, repeats atomic.Int64
}

// count reports whether a request is no such repeat.
func (c *headCounter) count(w http.ResponseWriter, r *http.Request) bool {
	if !c.alike {
		w.Header().Set("Content-Location", r.URL.Path)
	} else if _, again := c.asked.Swap(r.URL.Path, true); again {
		c.repeats.Add(1)
		return false
	}
	c.first.Add(1)
	return true
}

func (c *headCounter) expect(t *testing.T, want int64) {
	t.Helper()
	if first, repeats := c.first.Load(), c.repeats.Load(); first > want || first+repeats < want || repeats > want {
		t.Errorf("%d HEADs, not %d, with %d repeats", first, want, repeats)
	}
}

func withAnswersAlikeOrNot(t *testing.T, test func(t *testing.T, alike bool)) {
	t.Parallel()
	for _, alike := range []bool{false, true} {
		t.Run(fmt.Sprint("alike=", alike), func(t *testing.T) { test(t, alike) })
	}
}

func TestManyFilesAreAskedAboutOnlyIfASampleSurprises(t *testing.T) {
	withAnswersAlikeOrNot(t, askAboutManyFiles)
}

func askAboutManyFiles(t *testing.T, alike bool) {
	const each = backend.MaxOptionalHeads + 100
	for odd, want := range map[string]int64{"none": backend.MaxOptionalHeads + 1, "small": 1 + 2*each} {
		heads := &headCounter{alike: alike}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			folder, name, _ := strings.Cut(r.URL.Path[1:], "/")
			size := map[string]int{"large": 2, "small": 1}[folder]
			switch {
			case folder == "":
				fmt.Fprint(w, `[{"name":"large","type":"directory"},{"name":"small","type":"directory"}]`)
			case name == "":
				var entries []string
				for n := range each {
					entries = append(entries, fmt.Sprintf(`{"name":"%d","type":"file","size":%d,"mtime":"Thu, 01 Jan 1970 00:00:16 GMT"}`, n, size))
				}
				fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
			default:
				heads.count(w, r)
				w.Header().Set("Content-Length", fmt.Sprint(size))
				if w.Header().Set("ETag", fmt.Sprintf(`"10-%d"`, size)); folder == odd {
					w.Header().Set("ETag", `"odd"`)
				}
			}
		}))
		defer server.Close()
		src := MustNew(t, server.URL+"/")
		files := MustList(t, src)
		heads.expect(t, want)
		for _, f := range files {
			if served, err := src.Stat(t.Context(), f.Name); !served.EqualButTime(f) {
				t.Fatalf("%s: listed %+v, but served %+v (%v)", odd, f, served, err)
			}
		}
	}
}

func TestOfVeryManyFoldersOnlyTheHighestAreAskedAbout(t *testing.T) {
	withAnswersAlikeOrNot(t, askAboutManyFolders)
}

func askAboutManyFolders(t *testing.T, alike bool) {
	const deep = backend.MaxOptionalHeads + 200
	heads := &headCounter{alike: alike}
	var headsOfHigh atomic.Int64
	url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/":
			fmt.Fprint(w, `[{"name":"deep","type":"directory"},{"name":"high","type":"directory"}]`)
		case r.URL.Path == "/deep/":
			var entries []string
			for n := range deep {
				entries = append(entries, fmt.Sprintf(`{"name":"%d","type":"directory"}`, n))
			}
			fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
		case strings.HasSuffix(r.URL.Path, "/"):
			fmt.Fprint(w, `[{"name":"file","type":"file","size":1,"mtime":"Thu, 01 Jan 1970 00:00:16 GMT"}]`)
		default:
			if heads.count(w, r) && r.URL.Path == "/high/file" {
				headsOfHigh.Add(1)
			}
			Canned(http.StatusOK, "x", "ETag", `"10-1"`, "Content-Length", "1")(w, r)
		}
	}))
	if files := MustList(t, MustNew(t, url)); len(files) != deep+1 || headsOfHigh.Load() != 1 {
		t.Errorf("%d files, with %d HEADs in the high folder", len(files), headsOfHigh.Load())
	}
	heads.expect(t, backend.MaxOptionalHeads+1)
}
