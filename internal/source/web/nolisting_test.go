package web_test

import (
	"errors"
	"net/http"
	"testing"

	"mete/internal/source"
)

func TestOnlyATopFolderThatIsRefusedMeansThatThereIsNoListing(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]http.HandlerFunc{"403": status(403), "404": status(404), "HTML": body("<html>")} {
		for folder, want := range map[string]bool{"/ref/": true, "/ref/a/": false} {
			src := failingTree(t, refuse, func(r *http.Request) bool { return r.URL.Path == folder })
			if _, err := src.List(t.Context()); err == nil || errors.Is(err, source.ErrNoListing) != want {
				t.Errorf("%s for %s: %v", name, folder, err)
			}
		}
	}
}
