package web_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestAnEntryWithoutEndIsRefused(t *testing.T) {
	t.Parallel()
	for _, start := range []string{`[{"name":"`, `[{"name":"a","type":"other"},`, `[]`} {
		url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			for _, err := io.WriteString(w, start); err == nil; {
				_, err = io.WriteString(w, strings.Repeat(" ", 1000))
			}
		}))
		if _, err := MustNew(t, url).List(t.Context()); !errors.Is(err, source.ErrUnsupported) {
			t.Errorf("after %s: %v", start, err)
		}
	}
}

// More of them wait to be listed than stay in memory.
func TestEveryOneOfVeryManyFoldersIsListed(t *testing.T) {
	t.Parallel()
	const folders = 5000
	url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fmt.Fprint(w, `[{"name":"file","type":"file","etag":"\"1\""}`); r.URL.Path == "/" {
			for n := range folders {
				fmt.Fprintf(w, `,{"name":"%d","type":"directory"}`, n)
			}
		}
		fmt.Fprint(w, "]")
	}))
	files := MustList(t, MustNew(t, url))
	if len(files) != folders+1 || slices.ContainsFunc(files, func(f dataset.File) bool { return f.Mode.IsDir() }) {
		t.Errorf("it lists %d entries, or an empty folder", len(files))
	}
}
