package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// wellSigned signs a request again, from what arrived of it.
func wellSigned(r *http.Request) bool {
	again, _ := http.NewRequest(r.Method, "http://"+r.Host+r.RequestURI, nil)
	_, signed, _ := strings.Cut(r.Header.Get("Authorization"), "SignedHeaders=")
	signed, _, _ = strings.Cut(signed, ",")
	for name := range strings.SplitSeq(signed, ";") {
		if name != "host" {
			again.Header.Set(name, r.Header.Get(name))
		}
	}
	at, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
	err := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }).
		SignHTTP(r.Context(), aws.Credentials{AccessKeyID: "KEY", SecretAccessKey: Secret}, again, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", at)
	return err == nil && again.Header.Get("Authorization") == r.Header.Get("Authorization")
}

func TestEachReadOfATreeHasItsOwnKeyVersionAndSignature(t *testing.T) {
	t.Parallel()
	etag := func(name string) string { return fmt.Sprintf(`"%x"`, name) }
	src := MustNew(t, "s3://bucket/ref/", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, ours := strings.CutPrefix(r.URL.Path, "/bucket/ref/")
		if ours && !wellSigned(r) {
			t.Errorf("the request for %q is wrongly signed", name)
		}
		w.Header().Set("ETag", etag(name))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(name))
	})))
	for n, name := range []string{"the first+", "a b/c%20d?e#f", "é&=\xff", "plain", "a/b/c"} {
		f := dataset.File{Name: name, Size: int64(len(name))}
		if n%2 == 0 { // the others are unpinned
			f.Version = etag(name)
		}
		if got := MustRead(t, src, f, 1, f.Size-1); string(got) != name[1:] {
			t.Errorf("%q was read as %q", name, got)
		}
	}
	if _, err := src.Open(t.Context(), dataset.File{Name: "plain", Size: 5, Version: `"old"`}, 0, 5); !errors.Is(err, source.ErrChanged) {
		t.Errorf("a read of another version gave the error %v", err)
	}
}

func TestAnArchivedObjectIsUnreadableUntilItIsRestored(t *testing.T) {
	t.Parallel()
	restore := map[string]string{"cold": "", "thawing": `ongoing-request="true"`, "warm": `ongoing-request="false"`}
	src := MustNew(t, "s3://bucket/", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Storage-Class", "GLACIER")
		w.Header().Set("X-Amz-Restore", restore[strings.TrimPrefix(r.URL.Path, "/bucket/")])
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range []string{"cold", "thawing", "warm"} {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>1</Size><ETag>%s</ETag><StorageClass>GLACIER</StorageClass></Contents>", name, SomeMD5)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	})))
	MustList(t, src)
	for needed, want := range map[string]bool{"cold": true, "thawing": true, "warm": false, "none of them": false} {
		if err := src.Traits().Unreadable(t.Context(), func(name string) bool { return name == needed }); source.Fatal(err) != want {
			t.Errorf("for %s it says %v", needed, err)
		}
	}
}
