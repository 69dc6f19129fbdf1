package source

import (
	"errors"
	"net/http"
	"testing"
)

func TestOnlyATopFolderThatIsRefusedMeansThatThereIsNoListing(t *testing.T) {
	for name, refuse := range map[string]http.HandlerFunc{"403": status(403), "404": status(404), "HTML": body("<html>")} {
		for folder, want := range map[string]bool{"/ref/": true, "/ref/a/": false} {
			src := failingTree(t, refuse, func(r *http.Request) bool { return r.URL.Path == folder })
			if _, err := src.List(t.Context()); err == nil || errors.Is(err, ErrNoListing) != want {
				t.Errorf("%s for %s: %v", name, folder, err)
			}
		}
	}
}

func TestABucketThatMayNotBeListedHasNoListing(t *testing.T) {
	serveS3(t, status(403))
	if _, err := mustNew(t, "s3://bucket/ref/").List(t.Context()); !errors.Is(err, ErrNoListing) || !errors.Is(err, ErrDenied) {
		t.Error(err)
	}
}
