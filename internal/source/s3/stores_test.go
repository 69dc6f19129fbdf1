package s3_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// These tests are of stores and buckets that differ from S3's defaults.

func refuseWith(status int, code string, headers ...string) http.HandlerFunc {
	return Canned(status, "<Error><Code>"+code+"</Code></Error>", headers...)
}

// markerStore serves keys, which are sorted and all hold "data". It knows only the first form of ListObjects, and lists two keys to a page.
func markerStore(keys ...string) http.HandlerFunc {
	const etag = `"8d777f385d3dfec8815d20f7496026dc"`
	return func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("prefix") {
			w.Header().Set("ETag", etag)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("data"))
			return
		}
		var rest []string
		for _, k := range keys {
			if k > r.FormValue("marker") {
				rest = append(rest, "<Contents><Key>"+k+"</Key><Size>4</Size><ETag>"+etag+"</ETag></Contents>")
			}
		}
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>%s</ListBucketResult>", len(rest) > 2, strings.Join(rest[:min(2, len(rest))], ""))
	}
}

func TestABucketInAnotherRegion(t *testing.T) {
	t.Parallel()
	for _, status := range []int{301, 307, 400, 403} {
		for _, first := range []string{"list", "stat", "read"} {
			var refused atomic.Int64
			src := MustNew(t, "s3://bucket/ref/", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/") {
					markerStore("ref/a")(w, r)
					return
				}
				refused.Add(1)
				refuseWith(status, "WrongRegion", "X-Amz-Bucket-Region", "eu-west-1", "Location", "http://127.0.0.1:1/")(w, r)
			})))
			switch first {
			case "stat":
				_, err := src.Stat(t.Context(), "a")
				Must(t, err)
			case "read":
				MustRead(t, src, dataset.File{Name: "a", Size: 4}, 0, 2)
			}
			if got := MustRead(t, src, MustList(t, src)[0], 0, 4); string(got) != "data" || refused.Load() != 1 {
				t.Errorf("%d to a %s: read %q after %d refusals", status, first, got, refused.Load())
			}
		}
	}
}

func TestARegionIsFollowedOnceAndOnlyIfItIsAName(t *testing.T) {
	t.Parallel()
	for region, want := range map[string]int64{"eu-west-": 2, "host.invalid/": 1} {
		var asked atomic.Int64
		src := MustNew(t, "s3://bucket/ref/", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			refuseWith(301, "PermanentRedirect", "X-Amz-Bucket-Region", fmt.Sprint(region, asked.Add(1)))(w, r)
		})))
		if _, err := src.List(t.Context()); !source.Fatal(err) || asked.Load() != want {
			t.Errorf("%s: %d requests: %v", region, asked.Load(), err)
		}
	}
}

func TestAcceptEncodingIsSentButNotSigned(t *testing.T) {
	t.Parallel()
	src := MustNew(t, "s3://bucket/ref/", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept-Encoding") != "identity" || strings.Contains(r.Header.Get("Authorization"), "accept-encoding") {
			t.Errorf("sent %v", r.Header)
		}
		markerStore("ref/a")(w, r)
	})))
	MustRead(t, src, MustList(t, src)[0], 0, 4)
}

func TestRequesterPaysOnlyWhenTold(t *testing.T) {
	t.Parallel()
	o := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Request-Payer") == "requester" && strings.Contains(r.Header.Get("Authorization"), "x-amz-request-payer") {
			markerStore("ref/a")(w, r)
		} else {
			refuseWith(403, "AccessDenied")(w, r)
		}
	}))
	for _, url := range []string{"s3://bucket/ref/", "s3://bucket/ref/a"} {
		o.RequesterPays = false
		if _, err := MustNew(t, url, o).List(t.Context()); !errors.Is(err, source.ErrDenied) || !strings.Contains(err.Error(), "--requester-pays") {
			t.Errorf("%s: %v", url, err)
		}
		o.RequesterPays = true
		src := MustNew(t, url, o)
		MustRead(t, src, MustList(t, src)[0], 0, 4)
	}
}

func TestBucketInHost(t *testing.T) {
	t.Parallel()
	o := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.Host, "bucket.localhost:") {
			markerStore("ref/a")(w, r)
		} else {
			refuseWith(403, "SecondLevelDomainForbidden")(w, r)
		}
	}))
	for _, url := range []string{"s3://bucket/ref/", "s3://bucket/ref/a"} {
		o.BucketInHost = false
		if _, err := MustNew(t, url, o).List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), "--bucket-in-host") {
			t.Errorf("%s: %v", url, err)
		}
		o.BucketInHost = true
		MustList(t, MustNew(t, url, o))
	}
}

func TestCredentialsAreBlamedOnlyForTheirOwnCodes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		status     int
		code, want string // no words for a refusal that passes
	}{
		{403, "InvalidObjectState", "restore"}, {403, "SignatureDoesNotMatch", "credentials"}, {403, "InvalidAccessKeyId", "credentials"},
		{400, "KMS.DisabledException", "KMS key"}, {403, "AllAccessDisabled", "owner"}, {400, "InvalidBucketName", "bucket's name"},
		{400, "InvalidRequest", "encrypted"}, {400, "ThrottlingException", ""}, {403, "RequestLimitExceeded", ""},
	} {
		src := MustNew(t, "s3://bucket/ref/", ServeS3(t, refuseWith(c.status, c.code)))
		_, err := src.Open(t.Context(), dataset.File{Name: "notes", Size: 4}, 0, 4)
		if said := fmt.Sprint(err); source.Fatal(err) != (c.want != "") || !strings.Contains(said, c.want) || !strings.Contains(said, "ref/notes") ||
			strings.Contains(said, "credentials") != (c.want == "credentials") {
			t.Errorf("%s: %v", c.code, err)
		}
	}
}

func TestAStoreThatPagesByMarker(t *testing.T) {
	t.Parallel()
	store := markerStore("ref/a", "ref/b", "ref/c", "ref/d", "ref/e")
	if files := MustList(t, MustNew(t, "s3://bucket/ref/", ServeS3(t, store))); len(files) != 5 {
		t.Errorf("listed %+v", files)
	}
	var asked atomic.Int64
	src := MustNew(t, "s3://bucket/ref/", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		r.URL.RawQuery = "prefix=ref/"
		store(w, r)
	})))
	if _, err := src.List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), "same page") || asked.Load() > 3 {
		t.Errorf("a store that ignores markers was asked %d times: %v", asked.Load(), err)
	}
}

func TestUnusableKeysAreLeftOutOnlyWhenToldAndNeverInSilence(t *testing.T) {
	t.Parallel()
	for odd, skippable := range map[string]bool{"a//c": true, "./c": true, "/c": true, "a/": true, "": true, "a//b": false, "../c": false} {
		keys := []string{min("ref/a/b", "ref/"+odd), max("ref/a/b", "ref/"+odd)}
		o := ServeS3(t, markerStore(keys...))
		if _, err := MustNew(t, "s3://bucket/ref/", o).List(t.Context()); !source.Fatal(err) || strings.Contains(err.Error(), "--skip-unusable-keys") != skippable {
			t.Errorf("%q by default: %v", odd, err)
		}
		o.SkipUnusableKeys = true
		l, err := MustNew(t, "s3://bucket/ref/", o).List(t.Context())
		if (err == nil) != skippable || skippable && (len(l.Files) != 1 || !strings.Contains(strings.Join(l.Gaps, ""), fmt.Sprintf("%q", "ref/"+odd))) {
			t.Errorf("%q: listed %+v: %v", odd, l, err)
		}
	}
}

func TestAnObjectThatIsStoredCompressedArrivesAsStored(t *testing.T) {
	t.Parallel()
	o := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/a") {
			w.Header().Set("X-Goog-Stored-Content-Encoding", "gzip")
			if r.Header.Get("Accept-Encoding") != "gzip" {
				Canned(200, "unpacked", "ETag", `W/"1"`)(w, r)
				return
			}
			w.Header().Set("Content-Encoding", "gzip")
			w.Header().Set("Content-Length", "4")
		} else if r.Header.Get("Accept-Encoding") != "identity" {
			t.Errorf("%s may be compressed on its way", r.URL)
		}
		markerStore("ref/a", "ref/b")(w, r)
	}))
	for _, url := range []string{"s3://bucket/ref/", "s3://bucket/ref/a", o.Endpoint + "/bucket/ref/a"} {
		if strings.HasPrefix(url, "http") {
			o.CredentialsFile = ""
		}
		src := MustNew(t, url, o)
		for _, f := range MustList(t, src) {
			r, _ := CountingReader(src)
			got := make([]byte, f.Size)
			if Must(t, r.Read(t.Context(), f, 0, got, nil)); !bytes.Equal(got, []byte("data")) {
				t.Errorf("%s reads %q", url, got)
			}
		}
	}
}
