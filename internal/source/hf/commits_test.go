package hf_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// A repository is a mock Hub that has commits, each a mockHub of its own.
type repository struct {
	mu                sync.Mutex
	commits           map[string]http.Handler
	head              string
	listings, lookUps atomic.Int64 // the latter are of where a file is
	options           source.Options
}

func newRepository(t *testing.T) *repository {
	repo := &repository{commits: map[string]http.Handler{}}
	repo.options = mockHub(true).Store(t, new(Objects), Listen(t, repo)).Options
	return repo
}

func (repo *repository) push(t *testing.T, files map[string]string) {
	objects := new(Objects)
	st := objects.Store("", source.Options{})
	for name, text := range files {
		st.Put(name, []byte(text))
	}
	repo.mu.Lock()
	defer repo.mu.Unlock()
	repo.head = fmt.Sprintf("%.20x", sha256.Sum256(fmt.Append(nil, files)))
	repo.commits[repo.head] = mockHub(true).Handler(t, objects)
}

var commitInPath = regexp.MustCompile(`[0-9a-f]{40}`)

func (repo *repository) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	repo.mu.Lock()
	commit := repo.head
	if named := commitInPath.FindString(r.URL.Path); named != "" {
		commit, r.URL.Path = named, strings.Replace(r.URL.Path, named, "v1", 1)
	}
	h := repo.commits[commit]
	repo.mu.Unlock()
	w.Header().Set("X-Repo-Commit", commit)
	switch {
	case h == nil:
		Canned(404, "", "X-Error-Code", "RevisionNotFound")(w, r)
		return
	case strings.HasSuffix(r.URL.Path, "/revision/v1"):
		fmt.Fprintf(w, `{"sha":%q}`, commit)
		return
	case strings.Contains(r.URL.Path, "/tree/"):
		repo.listings.Add(1)
	case r.Method == http.MethodGet:
		repo.lookUps.Add(1)
		time.Sleep(10 * time.Millisecond) // so that reads overlap
	}
	h.ServeHTTP(w, r)
}

func TestAPushChangesNoReadOfAnEarlierListing(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"", "a"} {
		repo := newRepository(t)
		repo.push(t, map[string]string{"a": "monday"})
		src := MustNew(t, "hf://org/repo@v1/"+path, repo.options)
		old := MustList(t, src)[0]
		if repo.listings.Load() > 1 {
			t.Error("a commit was listed twice")
		}
		r, _ := CountingReader(src)
		got := make([]byte, 6)
		Must(t, r.Read(t.Context(), old, 0, got[:2], nil))
		repo.push(t, map[string]string{"a": "friday"})
		fresh := MustList(t, src)[0]
		Must(t, r.Read(t.Context(), old, 2, got[2:], nil))
		if Must(t, r.StillLeads(t.Context())); string(got) != "monday" || string(MustRead(t, src, old, 0, 6)) != "monday" || string(MustRead(t, src, fresh, 0, 6)) != "friday" {
			t.Errorf("%q: a read had another commit's bytes", path)
		}
		repo.mu.Lock()
		clear(repo.commits) // as a squash does
		repo.mu.Unlock()
		repo.push(t, map[string]string{"a": "friday", "b": "new"})
		if string(MustRead(t, src, fresh, 0, 6)) != "friday" {
			t.Errorf("%q: the file was lost with its commit", path)
		}
	}
}

func TestTheHubIsAskedOnceWhereAFileIs(t *testing.T) {
	t.Parallel()
	repo, files := newRepository(t), map[string]string{}
	for n := range 4 {
		files[fmt.Sprint(n)] = string(RandomBytes(10*Chunk + n))
	}
	repo.push(t, files)
	src := MustNew(t, "hf://org/repo@v1/", repo.options)
	listed := MustList(t, src)
	r, _ := CountingReader(src)
	Must(t, r.Read(t.Context(), listed[0], 0, make([]byte, Chunk), nil)) // which shows that this vault redirects
	var group errgroup.Group
	for _, f := range listed {
		for off := int64(0); off < 10*Chunk; off += Chunk {
			group.Go(func() error { return r.Read(t.Context(), f, off, make([]byte, Chunk), nil) })
		}
	}
	if err := group.Wait(); err != nil || repo.lookUps.Load() != int64(len(files)) {
		t.Errorf("the Hub was asked %d times for %d files, with the error %v", repo.lookUps.Load(), len(files), err)
	}
}
