package source

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
)

func TestWhichURLsNameOneObject(t *testing.T) {
	object := func(raw string) string {
		u, err := url.Parse(raw)
		must(t, err)
		return new(httpSource).object(dataset.File{}, u)
	}
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"http://ada:x@eu/ref.fa", "https://bob:y@us:8443/ref%2Efa", true},
		{"/f?versionId=1&X-Amz-Signature=a&X-Amz-Date=1", "/f?X-Amz-Date=2&X-Amz-Signature=b&versionId=1", true},
		{"/f?sv=1&se=1&sp=r&skoid=a&sig=a", "/f?sv=1&se=2&sp=rl&skoid=b&sig=b", true},
		{"/f?md5=a&expires=1", "/f?access_token=b", true},
		{"/soft.fa", "/hard.fa", false},
		{"/f?versionId=1&token=a", "/f?versionId=2&token=a", false},
		{"/f?snapshot=1&sig=a", "/f?snapshot=2&sig=a", false},
		{"/f?md5=a", "/f?md5=b", false},
		{"/f?key=a", "/f?key=b", false},
		{"/f?a=1;b=1", "/f?a=1;b=2", false},
	} {
		if (object(c.a) == object(c.b)) != c.same {
			t.Errorf("%s is %s, and %s is %s", c.a, object(c.a), c.b, object(c.b))
		}
	}
	if name := object("/f?unknown=" + secret); strings.Contains(name, secret) {
		t.Errorf("%s shows the query", name)
	}
}

func TestS3PrefixThatChangesBetweenPages(t *testing.T) {
	var requests atomic.Int32
	serveS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, more := "z", ""
		if !r.URL.Query().Has("continuation-token") {
			key, more = "new", "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>"
		}
		if requests.Add(1) == 1 {
			key = "old"
		}
		fmt.Fprintf(w, `<ListBucketResult>%s<Contents><Key>%s</Key><Size>1</Size><ETag>e</ETag></Contents></ListBucketResult>`, more, key)
	}))
	src := mustNew(t, "s3://bucket/")
	if l, err := src.List(t.Context()); !errors.Is(err, ErrUnsteady) || Fatal(err) {
		t.Fatalf("listed %+v, error %v", l, err)
	}
	if files := mustList(t, src); files[0].Name != "new" {
		t.Errorf("listed %+v", files)
	}
	// An agent's later looks list once, as long as nothing changes.
	requests.Store(1)
	if mustList(t, src); requests.Load() != 1+2 {
		t.Errorf("%d requests for two pages", requests.Load()-1)
	}
}
