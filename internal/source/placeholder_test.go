package source_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// gateway serves the objects ref/a and ref/b, of different sizes, as S3 does. It gives each the ETag that etag returns.
func gateway(written *atomic.Int64, etag func(name string) string) http.HandlerFunc {
	sizes := map[string]int{"a": 4, "b": 5}
	return func(w http.ResponseWriter, r *http.Request) {
		at := time.Unix(1_700_000_000+written.Load(), 0).UTC()
		w.Header().Set("X-Amz-Request-Id", "1")
		if name := path.Base(r.URL.Path); sizes[name] > 0 {
			w.Header().Set("ETag", `"`+etag(name)+`"`)
			http.ServeContent(w, r, "", at, bytes.NewReader(make([]byte, sizes[name])))
			return
		}
		io.WriteString(w, "<ListBucketResult>")
		for _, name := range []string{"a", "b"} {
			fmt.Fprintf(w, "<Contents><Key>ref/%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified></Contents>",
				name, sizes[name], etag(name), at.Add(700*time.Millisecond).Format(time.RFC3339Nano))
		}
		io.WriteString(w, "</ListBucketResult>")
	}
}

func TestAnObjectWhoseETagIsAPlaceholderIsVersionedByItsTime(t *testing.T) {
	t.Parallel()
	const onlyShared = "9b2cf535f27731c974343645a3985328-1" // a listing shows this for what it is, by its two sizes
	for _, etag := range []string{strings.Repeat("0", 32) + "-1", "default-etag", "1", "d41d8cd98f00b204e9800998ecf8427e", "0123456789abcdef0123456789abcdef-1", onlyShared} {
		t.Run(etag, func(t *testing.T) {
			t.Parallel()
			var written atomic.Int64
			h := gateway(&written, func(string) string { return etag })
			bucket := ServeS3(t, h)
			urls := []string{"s3://bucket/ref/", "s3://bucket/ref/a", Serve(t, h) + "bucket/ref/a"}
			if etag == onlyShared {
				urls = urls[:1]
			}
			for _, url := range urls {
				src := MustNew(t, url, bucket)
				old := MustList(t, src)[0]
				if stat, err := src.Stat(t.Context(), old.Name); err != nil || stat != old || !source.VersionIsMtime(old) || old.Checksum.Known() {
					t.Errorf("%s at %s is listed as %+v, and described as %+v (%v)", etag, url, old, stat, err)
				}
				MustRead(t, MustNew(t, url, bucket), old, 1, 2)
				written.Add(1)
				if _, err := src.Open(t.Context(), old, 1, 2); !errors.Is(err, source.ErrChanged) {
					t.Errorf("%s at %s: a read of the old version ends with %v", etag, url, err)
				}
				if MustList(t, src)[0].Same(old) {
					t.Errorf("%s at %s: a new file passes for the old", etag, url)
				}
			}
		})
	}
}

// Stored copies and seals have the bare ETag as the version, and the same bytes may be uploaded again.
func TestASoundETagIsTheWholeVersion(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"%x", "%x-1", "%x-3", "mtime-%x-ino-7"} {
		var written atomic.Int64
		etag := func(name string) string { return fmt.Sprintf(form, md5.Sum([]byte(name))) }
		h := gateway(&written, etag)
		bucket := ServeS3(t, h)
		for _, url := range []string{"s3://bucket/ref/", "s3://bucket/ref/a", Serve(t, h) + "bucket/ref/a"} {
			written.Add(1)
			if f := MustList(t, MustNew(t, url, bucket))[0]; f.Version != `"`+etag("a")+`"` || source.VersionIsMtime(f) {
				t.Errorf("%s: %+v", url, f)
			}
		}
	}
}

func TestAnOverwriteBehindAGatewayIsSeenBeforeTheBytesAreUsed(t *testing.T) {
	t.Parallel()
	var written atomic.Int64
	objects := gateway(&written, func(string) string { return "default" })
	h := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if objects(w, r); r.Method == http.MethodGet { // the answer is still in its buffer
			written.Add(1)
		}
	})
	bucket := ServeS3(t, h)
	for _, url := range []string{"s3://bucket/ref/a", Serve(t, h) + "bucket/ref/a"} {
		src := MustNew(t, url, bucket)
		err := (&source.Reader{Source: src, ChunkSize: 1}).Read(t.Context(), MustList(t, src)[0], 0, make([]byte, 4), func(int) { t.Error("a chunk was used") })
		if !errors.Is(err, source.ErrChanged) {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestAListingOutlastsTheSecondOfAnObjectThatIsVersionedByItsTime(t *testing.T) {
	t.Parallel()
	var written atomic.Int64
	objects := gateway(&written, func(string) string { return "default" })
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		written.CompareAndSwap(0, time.Now().Unix()-1_700_000_000)
		objects(w, r)
	}))
	if MustList(t, MustNew(t, "s3://bucket/ref/", bucket)); time.Now().Unix()-1_700_000_000 == written.Load() {
		t.Error("an object could still be written again, and keep its version")
	}
}
