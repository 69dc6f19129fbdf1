package resolve

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"mete/internal/source"
	"mete/internal/state"
)

const walkedFolders = 20

// A walkedTree is served as by nginx. Each folder has one file, whose size is the number of the release.
type walkedTree struct {
	mu       sync.Mutex
	release  int
	switchAt int // the listing with which the next release appears
	listings int
	alike    bool // its folders' answers are, as with nginx, so each may be asked for again
	walks    int
	ownETags bool // which the listing does not imply
}

func (v *walkedTree) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v.mu.Lock()
	defer v.mu.Unlock()
	written := time.Unix(1e9, 0).UTC()
	if !v.alike {
		w.Header().Set("Content-Location", r.URL.Path)
	}
	if strings.HasSuffix(r.URL.Path, "/") {
		if v.listings++; v.listings == v.switchAt {
			v.release++
		}
	}
	switch {
	case r.URL.Path == "/":
		v.walks++
		var folders []string
		for n := range walkedFolders {
			folders = append(folders, fmt.Sprintf(`{"name":"%d","type":"directory"}`, n))
		}
		fmt.Fprintf(w, "[%s]", strings.Join(folders, ","))
	case strings.HasSuffix(r.URL.Path, "/"):
		fmt.Fprintf(w, `[{"name":"file","type":"file","size":%d,"mtime":%q}]`, v.release, written.Format(http.TimeFormat))
	case strings.HasSuffix(r.URL.Path, "/file"):
		if w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, written.Unix(), v.release)); v.ownETags {
			w.Header().Set("ETag", fmt.Sprintf(`"release%d"`, v.release))
		}
		http.ServeContent(w, r, "", written, strings.NewReader(strings.Repeat("x", v.release)))
	default:
		http.NotFound(w, r)
	}
}

func TestALaterRunWalksOnceOnlyIfThatShowsAllUnchanged(t *testing.T) {
	t.Parallel()
	const walk = walkedFolders + 1
	for name, c := range map[string]struct {
		tree           *walkedTree
		mirror         bool
		walks, release int
	}{
		"unchanged":                 {&walkedTree{}, false, 1, 1},
		"changed before":            {&walkedTree{switchAt: 2*walk + 1}, false, 2, 2},
		"changed in mid-walk":       {&walkedTree{switchAt: 2*walk + walk/2}, false, 4, 2},
		"HEADs say more":            {&walkedTree{ownETags: true}, false, 2, 1},
		"alike and unchanged":       {&walkedTree{alike: true}, false, 1, 1},
		"alike, and HEADs say more": {&walkedTree{alike: true, ownETags: true}, false, 2, 1},
		"another server":            {&walkedTree{}, true, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.tree.release = 1
			first, second := httptest.NewServer(c.tree), httptest.NewServer(c.tree)
			defer first.Close()
			defer second.Close()
			if !c.mirror {
				second = first
			}
			out := filepath.Join(t.TempDir(), "out")
			if err := os.Mkdir(state.Dir(out), 0o700); err != nil {
				t.Fatal(err)
			}
			var l Listing
			for _, server := range []*httptest.Server{first, second} {
				src, err := source.New(t.Context(), server.URL+"/", source.Options{})
				if err == nil {
					l, err = Release(t.Context(), src, Terms{ChunkSize: 1000, TrustMtime: true}, out, slog.New(slog.DiscardHandler))
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			for f := range l.Files.Values() {
				if f.Mode.IsRegular() && f.Size != int64(c.release) {
					t.Errorf("%s is of release %d, want %d", f.Name, f.Size, c.release)
				}
			}
			c.tree.mu.Lock()
			defer c.tree.mu.Unlock()
			if walks := 2 + c.walks; c.tree.alike {
				if c.tree.walks != walks || c.tree.listings > 2*walks*walk {
					t.Errorf("both runs took %d walks and %d listings, want %d walks", c.tree.walks, c.tree.listings, walks)
				}
			} else if got := c.tree.listings - 2*walk; got != c.walks*walk {
				t.Errorf("the second run listed %d folders, want %d", got, c.walks*walk)
			}
		})
	}
}
