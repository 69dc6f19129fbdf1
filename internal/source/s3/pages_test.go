package s3_test

import (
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
	"mete/internal/source"
	"mete/internal/source/backend"
	. "mete/internal/source/sourcetest"
)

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
		w.Header().Set("ETag", fmt.Sprintf(`"%s%d"`, SomeMD5, from))
		w.Header().Set("Content-Length", fmt.Sprint(from+1))
		w.Header().Set("Last-Modified", time.Unix(c.written.Load(), 0).UTC().Format(http.TimeFormat))
		w.Header().Set("X-Amz-Checksum-Sha256", SomeDigest)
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
			n, n+1, SomeMD5, n, time.Unix(written, 0).UTC().Format(time.RFC3339))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func TestALaterProcessListsOnceOnlyIfNothingHasChanged(t *testing.T) {
	t.Parallel()
	var c cannedS3
	bucket := ServeS3(t, &c)
	bucket.NoLiars = true
	var last source.Listing
	for night, want := range []int64{7, 3, 7} {
		c.written.Store(int64(night / 2))
		var err error
		last, err = MustNew(t, "s3://bucket/", bucket).List(backend.WithEarlierWalk(t.Context(), last.Walk))
		if lists := c.lists.Swap(0); lists != want || err != nil {
			t.Errorf("night %d took %d LISTs, not %d: %v", night, lists, want, err)
		}
	}
}

func TestS3AsksOnlyForTheLargestHashesAndOnlyOnce(t *testing.T) {
	t.Parallel()
	var c cannedS3
	bucket := ServeS3(t, &c)
	src := MustNew(t, "s3://bucket/", bucket)
	costs := func(what string, lists, heads int64) {
		files := MustList(t, src)
		if l, h := c.lists.Swap(0), c.heads.Swap(0); l != lists || h != heads {
			t.Errorf("%s took %d LISTs and %d HEADs, not %d and %d", what, l, h, lists, heads)
		}
		if first := slices.IndexFunc(files, func(f dataset.File) bool { return f.Checksum.Trusted() }); first != len(files)-backend.MaxOptionalHeads {
			t.Errorf("after %s, the first hash is that of file %d", what, first)
		}
	}
	costs("the first listing", 3+4, backend.MaxOptionalHeads)
	costs("the second", 4, 0)
	marker := source.Page{Kind: source.MarkerPage, Name: "2999"}
	was := MustPeek(t, src, marker)
	c.written.Add(1)
	if MustPeek(t, src, marker) == was {
		t.Error("a marker that was written again with the same ETag looks the same")
	}
	c.heads.Store(0)
	costs("an object written again", 4+4, 1)
}

func TestAStoreThatSkipsKeysIsListedFromTheStart(t *testing.T) {
	t.Parallel()
	bucket := ServeS3(t, &cannedS3{skips: 1})
	src, err := source.New(t.Context(), "s3://bucket/", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: bucket.CredentialsFile, NoLiars: true})
	Must(t, err)
	for range 2 {
		if files := MustList(t, src); len(files) != 3000 {
			t.Fatalf("listed %d files", len(files))
		}
	}
}

// One backend of a balancer answers with a page, and status 200. The second listing asks for its ranges side by side.
func TestAWebPageIsNotTakenForAPageOfKeys(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"", "Back soon.", "<html><body>Back soon.</body></html>", "<Error><Code>InternalError</Code></Error>"} {
		for _, query := range []string{"continuation-token=1000", "start-after=0949"} {
			var c cannedS3
			var spoilt atomic.Int64
			bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.RawQuery, query) && spoilt.Add(1) == 1 {
					fmt.Fprint(w, page)
				} else {
					c.ServeHTTP(w, r)
				}
			}))
			src, err := source.New(t.Context(), "s3://bucket/", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: bucket.CredentialsFile, NoLiars: true})
			Must(t, err)
			if files := MustList(t, src); len(files) != 3000 || spoilt.Load() == 0 {
				t.Errorf("with %q for %s, it listed %d files", page, query, len(files))
			}
		}
	}
}

func TestS3PrefixThatChangesBetweenPages(t *testing.T) {
	t.Parallel()
	var begun atomic.Bool
	var listings atomic.Int32 // that have reached their second page, however often each page was asked for
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, more := "z", ""
		if !r.URL.Query().Has("continuation-token") {
			key, more = "new", "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>"
		}
		if begun.Swap(key != "z") && key == "z" {
			listings.Add(1)
		} else if key == "new" && listings.Load() == 0 {
			key = "old"
		}
		fmt.Fprintf(w, `<ListBucketResult>%s<Contents><Key>%s</Key><Size>1</Size><ETag>e</ETag></Contents></ListBucketResult>`, more, key)
	}))
	src := MustNew(t, "s3://bucket/", bucket)
	if l, err := src.List(t.Context()); !errors.Is(err, source.ErrUnsteady) || source.Fatal(err) {
		t.Fatalf("listed %+v, error %v", l, err)
	}
	if files := MustList(t, src); files[0].Name != "new" {
		t.Errorf("listed %+v", files)
	}
	// An agent's later looks list once, as long as nothing changes.
	before := listings.Load()
	if MustList(t, src); listings.Load() != before+1 {
		t.Errorf("it listed the prefix %d times", listings.Load()-before)
	}
}

func TestAnObjectIsHeldToItsListing(t *testing.T) {
	t.Parallel()
	var served atomic.Value
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			Canned(200, "", "ETag", served.Load().(string), "Content-Length", "9000000")(w, r)
		} else {
			io.WriteString(w, `<ListBucketResult><Contents><Key>index</Key><Size>9000000</Size><ETag>"new"</ETag></Contents></ListBucketResult>`)
		}
	}))
	src := MustNew(t, "s3://bucket/", bucket)
	served.Store(`"old"`)
	if l, err := src.List(t.Context()); err == nil || !strings.Contains(err.Error(), `"index"`) {
		t.Errorf("listed %+v, with the error %v", l.Files, err)
	}
	if served.Store(`"new"`); MustList(t, src)[0].Version != `"new"` {
		t.Error("the stale answer was remembered")
	}
}

func TestAKeyThatIsListedButNeverServedIsAnError(t *testing.T) {
	t.Parallel()
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusNotFound)
		}
		io.WriteString(w, `<ListBucketResult><Contents><Key>ghost</Key><Size>9000000</Size><ETag>e</ETag></Contents></ListBucketResult>`)
	}))
	src := MustNew(t, "s3://bucket/", bucket)
	var err error
	for range 3 {
		_, err = src.List(t.Context())
	}
	if !source.Fatal(err) || !strings.Contains(err.Error(), "ghost") {
		t.Errorf("the third listing ends with %v", err)
	}
}

func TestABucketThatMayNotBeListedHasNoListing(t *testing.T) {
	t.Parallel()
	bucket := ServeS3(t, Canned(403, ""))
	if _, err := MustNew(t, "s3://bucket/ref/", bucket).List(t.Context()); !errors.Is(err, source.ErrNoListing) || !errors.Is(err, source.ErrDenied) {
		t.Error(err)
	}
}
