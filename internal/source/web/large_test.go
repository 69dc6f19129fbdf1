package web_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync/atomic"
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

// Only its limit ends such a listing, so nothing of an entry may stay in memory until the listing is whole.
// The test weighs the heap, and so must not run beside others.
func TestAListingWithoutEndKeepsNoKindOfEntryInMemory(t *testing.T) {
	const perFolder, nameBytes, firstWeighed, lastWeighed = 400, 250, 20, 100
	for kind, fields := range map[string]string{
		"files":        `"type":"file","etag":"\"1\""`,
		"broken links": `"type":"other"`,
		"links out":    `"type":"link","target":"/away"`,
	} {
		ctx, stop := context.WithCancel(t.Context())
		var served, growth atomic.Int64
		url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			folder := served.Add(1)
			switch folder {
			case firstWeighed:
				growth.Add(-liveBytes())
			case lastWeighed:
				growth.Add(liveBytes())
				stop()
			}
			fmt.Fprintf(w, `[{"name":"%d","type":"directory"}`, folder) // only one, so that no other is being read
			for n := range perFolder {
				fmt.Fprintf(w, `,{"name":"%0*d",%s}`, nameBytes, n, fields)
			}
			fmt.Fprint(w, "]")
		}))
		if _, err := MustNew(t, url).List(ctx); !errors.Is(err, context.Canceled) {
			t.Fatalf("the listing of %s ended with %v", kind, err)
		}
		if names := int64(lastWeighed-firstWeighed) * perFolder * nameBytes; growth.Load() > names/2 {
			t.Errorf("%s with %d MiB of names took %d MiB", kind, names>>20, growth.Load()>>20)
		}
	}
}

func liveBytes() int64 {
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}
