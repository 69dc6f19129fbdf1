package source

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
)

func mustPeek(t *testing.T, src Source, p Page) dataset.Hash {
	t.Helper()
	sum, err := src.Peek(t.Context(), p)
	must(t, err)
	return sum
}

// Any change shows in the first page on which the listings differ, and a source that
// remembers the last listing says the same as a new one.
func conformPages(t *testing.T, st store) {
	name := func(n int) string { return fmt.Sprintf("tree/%d/%04d", n/500, n) }
	for n := range 2 * PageKeys {
		st.put(name(n), []byte("a"))
	}
	src := mustNew(t, st.url+"tree/")
	was, err := src.List(t.Context())
	must(t, err)
	for what, change := range map[string]func(){
		"a new version":     func() { st.put(name(1200), []byte("b")) },
		"a new first":       func() { st.put("tree/!", nil) },
		"a new last":        func() { st.put("tree/z", nil) },
		"between two pages": func() { st.put(name(PageKeys-1)+"a", nil) },
		"the end of a page": func() { st.remove(name(PageKeys - 1)) },
		"a new folder":      func() { st.put("tree/1/deep/er/x", nil) },
		"more than a page has": func() {
			for n := range 60 {
				st.put(fmt.Sprint("tree/0/more", n), nil)
			}
		},
	} {
		for _, p := range was.Pages {
			if mustPeek(t, src, p) != p.Sum {
				t.Fatalf("before %s, %+v is said to have changed", what, p)
			}
		}
		change()
		is, err := src.List(t.Context())
		must(t, err)
		fresh, err := mustNew(t, st.url+"tree/").List(t.Context())
		if must(t, err); !slices.Equal(is.Files, fresh.Files) || !slices.Equal(is.Pages, fresh.Pages) {
			t.Fatalf("after %s, a new source lists something else", what)
		}
		first := 0
		for first < len(was.Pages) && was.Pages[first] == is.Pages[first] {
			first++
		}
		if first == len(was.Pages) || mustPeek(t, src, was.Pages[first]) == was.Pages[first].Sum {
			t.Fatalf("%s does not show in page %d of %d", what, first, len(was.Pages))
		}
		was = is
	}
}

func conformSigns(t *testing.T, st store) {
	st.put("tree/a", []byte("a"))
	src := mustNew(t, st.url+"tree/")
	for name, p := range map[string]Page{"READY": {Kind: MarkerPage, Name: "READY"}, ".mete.seal": {Kind: SealPage}} {
		absent := mustPeek(t, src, p)
		st.put("tree/"+name, nil)
		if present := mustPeek(t, src, p); absent != (dataset.Hash{}) || present == absent || present != mustPeek(t, src, p) {
			t.Errorf("%s: %x, then %x", name, absent, present)
		}
	}
}

// A cannedS3 has 3,000 objects with hashes, the later ones larger.
type cannedS3 struct {
	skips        int // keys that it leaves out after start-after
	written      atomic.Int64
	lists, heads atomic.Int64
}

func (c *cannedS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const objects = 3000
	var from int
	if r.Method == http.MethodHead {
		c.heads.Add(1)
		fmt.Sscanf(r.URL.Path, "/bucket/%d", &from)
		w.Header().Set("ETag", fmt.Sprintf(`"%s%d"`, someMD5, from))
		w.Header().Set("Content-Length", fmt.Sprint(from+1))
		w.Header().Set("Last-Modified", time.Unix(c.written.Load(), 0).UTC().Format(http.TimeFormat))
		w.Header().Set("X-Amz-Checksum-Sha256", someDigest)
		return
	}
	c.lists.Add(1)
	if n, _ := fmt.Sscanf(r.FormValue("start-after"), "%d", &from); n == 1 {
		from += 1 + c.skips
	}
	fmt.Sscanf(r.FormValue("continuation-token"), "%d", &from)
	to := min(from+1000, objects)
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", to < objects, to)
	for n := from; n < to; n++ {
		var written int64
		if n == objects-1 {
			written = c.written.Load()
		}
		fmt.Fprintf(w, "<Contents><Key>%04d</Key><Size>%d</Size><ETag>%s%d</ETag><LastModified>%s</LastModified><ChecksumAlgorithm>SHA256</ChecksumAlgorithm></Contents>",
			n, n+1, someMD5, n, time.Unix(written, 0).UTC().Format(time.RFC3339))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func TestS3AsksOnlyForTheLargestHashesAndOnlyOnce(t *testing.T) {
	var c cannedS3
	serveS3(t, &c)
	src := mustNew(t, "s3://bucket/")
	costs := func(what string, lists, heads int64) {
		files := mustList(t, src)
		if l, h := c.lists.Swap(0), c.heads.Swap(0); l != lists || h != heads {
			t.Errorf("%s took %d LISTs and %d HEADs, not %d and %d", what, l, h, lists, heads)
		}
		if first := slices.IndexFunc(files, func(f dataset.File) bool { return f.Checksum.Trusted() }); first != len(files)-mostAsked {
			t.Errorf("after %s, the first hash is that of file %d", what, first)
		}
	}
	costs("the first listing", 3+4, mostAsked)
	costs("the second", 4, 0)
	marker := Page{Kind: MarkerPage, Name: "2999"}
	was := mustPeek(t, src, marker)
	c.written.Add(1)
	if mustPeek(t, src, marker) == was {
		t.Error("a marker that was written again with the same ETag looks the same")
	}
	c.heads.Store(0)
	costs("an object written again", 4+4, 1)
}

func TestAStoreThatSkipsKeysIsListedFromTheStart(t *testing.T) {
	serveS3(t, &cannedS3{skips: 1})
	src, err := New(t.Context(), "s3://bucket/", Options{NoLiars: true})
	must(t, err)
	for range 2 {
		if files := mustList(t, src); len(files) != 3000 {
			t.Fatalf("listed %d files", len(files))
		}
	}
}

// One backend of a balancer answers with a page, and status 200. The second listing asks for its ranges side by side.
func TestAWebPageIsNotTakenForAPageOfKeys(t *testing.T) {
	for _, page := range []string{"", "Back soon.", "<html><body>Back soon.</body></html>", "<Error><Code>InternalError</Code></Error>"} {
		for _, query := range []string{"continuation-token=1000", "start-after=0949"} {
			var c cannedS3
			var spoilt atomic.Int64
			serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.RawQuery, query) && spoilt.Add(1) == 1 {
					fmt.Fprint(w, page)
				} else {
					c.ServeHTTP(w, r)
				}
			}))
			src, err := New(t.Context(), "s3://bucket/", Options{NoLiars: true})
			must(t, err)
			if files := mustList(t, src); len(files) != 3000 || spoilt.Load() == 0 {
				t.Errorf("with %q for %s, it listed %d files", page, query, len(files))
			}
		}
	}
}

// The server lists no folder until it has been asked for several.
func TestFoldersAreListedSideBySide(t *testing.T) {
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
	if files := mustList(t, mustNew(t, server.URL+"/")); len(files) != 40 {
		t.Errorf("listed %+v", files)
	}
}

// Only an ETag that follows from the listing is remembered. Any other file gets a page.
func TestAFileOfWhichTheListingSaysTooLittleIsWatched(t *testing.T) {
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
	src := mustNew(t, server.URL+"/")
	l, err := src.List(t.Context())
	if must(t, err); len(l.Pages) != 2 || mustPeek(t, src, l.Pages[1]) != l.Pages[1].Sum {
		t.Fatalf("pages %+v", l.Pages)
	}
	version.Add(1)
	if mustPeek(t, src, l.Pages[1]) == l.Pages[1].Sum || mustList(t, src)[0].Version != `"v1"` || plainHeads.Load() != 1 {
		t.Errorf("the change was missed, or the other file was asked for again (%d times in all)", plainHeads.Load())
	}
}

// The server's ETags are nginx's, except in the folder that the test names.
func TestManyFilesAreAskedAboutOnlyIfASampleSurprises(t *testing.T) {
	const each = mostAsked + 100
	for odd, want := range map[string]int64{"none": mostAsked + 1, "small": mostAsked + 1 + 2*each} {
		var heads atomic.Int64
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
				heads.Add(1)
				w.Header().Set("Content-Length", fmt.Sprint(size))
				if w.Header().Set("ETag", fmt.Sprintf(`"10-%d"`, size)); folder == odd {
					w.Header().Set("ETag", `"odd"`)
				}
			}
		}))
		defer server.Close()
		src := mustNew(t, server.URL+"/")
		files := mustList(t, src)
		if got := heads.Load(); got != want {
			t.Errorf("%s: %d HEADs, not %d", odd, got, want)
		}
		for _, f := range files {
			if served, err := src.Stat(t.Context(), f.Name); served != f {
				t.Fatalf("%s: listed %+v, but served %+v (%v)", odd, f, served, err)
			}
		}
	}
}
