package web

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

const (
	maxFolderBytes = 128 << 20
	// loopRounds is how often a folder's listing must repeat on one path for a dead
	// end there to be taken for a loop of links. Systems give up after 32 links or more.
	loopRounds = 16
)

func (s *Server) List(ctx context.Context) (backend.Listing, error) {
	l, err := s.listTree(ctx)
	return s.memory.Conclude(l, err)
}

func (s *Server) Peek(ctx context.Context, p backend.Page) (dataset.Hash, error) {
	entries, at, err := s.readFolder(ctx, p.Name)
	if err != nil {
		return dataset.Hash{}, naming(s.at(p.Name), err)
	}
	return s.folderPage(p.Name, at, entries).Sum, nil
}

// listTree walks the folders twice, and asks about the files in between. Only if
// the walks agree is all that it heard about one tree. With nothing to ask, the last
// listing's walk counts as one.
func (s *Server) listTree(ctx context.Context) (backend.Listing, error) {
	first, err := s.walk(ctx, false)
	if err != nil {
		return backend.Listing{}, err
	}
	files, err := first.tree.Finish()
	if err != nil {
		return backend.Listing{}, naming(&s.base, err)
	}
	first.passOver(ctx)
	described, asked, err := s.describe(ctx, files, first)
	if err == nil {
		err = first.headAgain(ctx, files)
	}
	if err != nil {
		return backend.Listing{}, backend.Against(backend.SumOf(first.pages), err)
	}
	if same := s.memory.Swap(first.pages); asked || !same {
		second, err := s.walk(ctx, true)
		if err != nil {
			return backend.Listing{}, err
		}
		if !s.memory.Swap(second.pages) {
			return backend.Listing{}, naming(&s.base, backend.ErrUnsteady)
		}
	}
	for _, listed := range first.tree.Added() {
		// What answers for a file may be a fallback page, a compressed twin or a stale cache.
		if served, _ := dataset.Find(files, listed.Name); listed.Size > 0 && served.Size != listed.Size {
			return backend.Listing{}, naming(s.locate(listed), fmt.Errorf("%w: it is listed with %d bytes, but served with %d; check the server, and run again", backend.ErrChanged, listed.Size, served.Size))
		}
	}

	l := backend.Listing{Files: files, TopMode: first.topMode, Pages: slices.Clone(first.pages), Heads: len(described) + len(first.bare), PastCaches: s.caches.takesQuery.Load()}
	for _, f := range files {
		if _, ok := described[f.Name]; ok && f != first.guesses[f.Name] {
			f.Mode, f.WebPage = 0, false // which Stat does not give
			l.Pages = append(l.Pages, backend.PageOf(f))
		}
	}
	if l.Complete = !slices.ContainsFunc(files, func(f dataset.File) bool { return f.Mode == 0 }); !l.Complete {
		l.Gaps = append(l.Gaps, "this server lists no modes and no symbolic links, and if it is nginx no names that start with a dot, so the copy has none"+backend.SealAdvice)
	}
	if l.HidesDenied = len(first.bare) > 0; l.HidesDenied && !s.options.IgnoreETags {
		l.Gaps = append(l.Gaps, "a server's index leaves out whatever it is set to hide or deny; with --checksums, every file named there must arrive")
	}
	if n := len(first.others); n > 0 {
		l.Gaps = append(l.Gaps, fmt.Sprintf("%d of the tree's entries, such as %q, are broken links, sockets or devices, and are left out", n, slices.Min(first.others)))
	}
	return l, nil
}

// describe completes the files that were listed with no ETag, and returns those that took a
// HEAD. Of very many it asks about a sample, and if every guess was right there, takes the
// other guesses too. A wrong one cannot spoil a copy, as each read checks its ETag and object.
func (s *Server) describe(ctx context.Context, files []dataset.File, w *walk) (entries map[string]dataset.Hash, asked bool, err error) {
	guesses := w.guesses
	foreseen := func(f dataset.File) bool { return f == guesses[f.Name] }
	entries = sample(guesses)
	for name := range w.bare {
		entries[name] = backend.SumOf(guesses[name])
	}
	if len(entries) < len(guesses) {
		tried := slices.Clone(files)
		if asked, err = s.sampled.Describe(ctx, tried, entries, w.head, foreseen); err != nil {
			return nil, asked, err
		}
		if !slices.ContainsFunc(tried, func(f dataset.File) bool { _, ok := entries[f.Name]; return ok && !foreseen(f) }) {
			for i, f := range files {
				if guess, ok := guesses[f.Name]; ok {
					files[i] = guess
				}
			}
			return entries, asked, nil
		}
		for name, f := range guesses {
			entries[name] = backend.SumOf(f)
		}
	}
	again, err := s.memory.Describe(ctx, files, entries, w.head, foreseen)
	return entries, asked || again, err
}

// sample picks the largest files of all, and the largest of each folder. All peers pick the same.
func sample(guesses map[string]dataset.File) map[string]dataset.Hash {
	bySize := slices.SortedFunc(maps.Values(guesses), func(a, b dataset.File) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), strings.Compare(a.Name, b.Name))
	})
	picked, folders := map[string]dataset.Hash{}, map[string]bool{}
	for rank, f := range bySize {
		if folder := path.Dir(f.Name); rank < backend.MaxOptionalHeads || !folders[folder] {
			picked[f.Name], folders[folder] = backend.SumOf(f), true
		}
	}
	return picked
}

// A walk lists a tree's folders, several at a time. Each worker goes depth first, so that
// it meets the end of a loop at once: breadth first, two links to "." make 2^40 folders.
type walk struct {
	source   *Server
	retryTop bool // the top folder is not the listing's first request
	workers  *errgroup.Group

	mu     sync.Mutex
	tree   backend.TreeBuilder
	pages  []backend.Page // by name, in the end, so that a folder comes before those in it
	others []string       // names of what is neither file, folder nor link
	// guesses are what nginx would answer to HEAD, for each file that was listed with no ETag.
	guesses map[string]dataset.File
	topMode fs.FileMode
	bare    map[string]bool // the files that were listed by name alone
}

// passOver spares the HEADs of the files that are not backend.Wanted.
func (w *walk) passOver(ctx context.Context) {
	maps.DeleteFunc(w.guesses, func(name string, _ dataset.File) bool { return !backend.Wanted(ctx, name) })
	maps.DeleteFunc(w.bare, func(name string, _ bool) bool { return !backend.Wanted(ctx, name) })
}

// head asks about a file that has a guess, and holds the answer to the time in the listing.
// A server may list its folders afresh, and yet serve files from a cache.
func (w *walk) head(ctx context.Context, f dataset.File) (dataset.File, error) {
	served, h, err := w.source.head(ctx, dataset.File{Name: f.Name}, backend.StatOptions{})
	if err != nil {
		return f, err
	}
	served.WebPage = w.bare[f.Name] && unaskedPage(w.source.locate(f), h) // no listed size would show an error page for what it is
	guess := w.guesses[f.Name]
	listedAt, listed := nginxTime(guess)
	servedAt, said := nginxTime(served)
	if at, err := http.ParseTime(h.Get("Last-Modified")); err == nil {
		servedAt, said = at, true
	}
	if listed && said && served.Object == guess.Object && !servedAt.Equal(listedAt) {
		return f, backend.Stale(f.Name, listedAt, servedAt)
	}
	if !listed && served.Size == 0 { // the listing may not give sizes either
		err = w.source.confirmEmpty(ctx, f)
	}
	return served, err
}

// headAgain returns ErrUnsteady if a file that was listed by name alone has changed since its HEAD. A second walk would not show that.
func (w *walk) headAgain(ctx context.Context, files []dataset.File) error {
	return backend.StatEach(ctx, files, func(f dataset.File) bool { return w.bare[f.Name] }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		now, _, err := w.source.head(ctx, dataset.File{Name: f.Name}, backend.StatOptions{})
		if backend.Absent(err) || err == nil && !now.Same(f) {
			err = backend.Contradiction(backend.CacheLife, fmt.Sprintf("%q keeps changing; run again once the upload is over, or see --ignore-etags if several servers answer for it", f.Name))
		}
		return f, err
	})
}

var nginxETag = regexp.MustCompile(`^"([0-9a-f]{1,9})-([0-9a-f]+)"$`)

// nginxTime returns the mtime in an ETag, if that has nginx's form.
func nginxTime(f dataset.File) (time.Time, bool) {
	m := nginxETag.FindStringSubmatch(f.Version)
	if m == nil || m[2] != strconv.FormatInt(f.Size, 16) {
		return time.Time{}, false
	}
	seconds, _ := strconv.ParseInt(m[1], 16, 64)
	return time.Unix(seconds, 0).UTC(), true
}

func (s *Server) walk(ctx context.Context, retryTop bool) (*walk, error) {
	w := &walk{source: s, retryTop: retryTop, guesses: map[string]dataset.File{}, bare: map[string]bool{}}
	s.caches.mindsQuery.Store(false)
	w.workers, ctx = errgroup.WithContext(ctx)
	w.workers.SetLimit(backend.Concurrency)
	w.workers.Go(func() error { return w.folder(ctx, "", nil) })
	err := w.workers.Wait()
	slices.SortFunc(w.pages, func(a, b backend.Page) int { return strings.Compare(a.Name, b.Name) })
	return w, err
}

// folder adds all below a prefix. above has the hash of each listing on the way there.
func (w *walk) folder(ctx context.Context, prefix string, above []dataset.Hash) error {
	s := w.source
	var entries []entry
	var at *url.URL
	read := func() (err error) {
		entries, at, err = s.readFolder(ctx, prefix)
		return naming(s.at(prefix), err)
	}
	var err error
	if prefix == "" && !w.retryTop {
		if err = read(); backend.Denied(err) || backend.Absent(err) || errors.Is(err, errNoIndex) {
			err = backend.Mark(err, backend.ErrNoListing)
		}
	} else {
		err = backend.Against(backend.SumOf(prefix, above), backend.Unserved(prefix, backend.Persist(ctx, read), TrustCacheAdvice))
	}
	deadEnd := backend.Fatal(err) || errors.Is(err, backend.ErrUnsteady) || slices.ContainsFunc(entries, func(e entry) bool { return e.Type == "other" || e.bare }) // an index of names alone shows no dead end
	if deadEnd && repeats(above) {
		return naming(&s.base, fmt.Errorf("%w: its listing has no end, as a link leads back to a folder above it: %.100q; remove that link", backend.ErrUnsupported, prefix))
	}
	if err != nil {
		return err
	}
	if err := w.addAll(prefix, at, entries); err != nil {
		return naming(s.at(prefix), err)
	}
	if !slices.ContainsFunc(entries, func(e entry) bool { return e.Type == "directory" }) {
		return nil
	}
	above = append(slices.Clip(above), sumOfEntries("", entries))
	for _, e := range entries {
		below := func() error { return w.folder(ctx, prefix+e.Name+"/", above) }
		if e.Type == "directory" && backend.Wanted(ctx, prefix+e.Name+"/") && !w.workers.TryGo(below) {
			if err := below(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *walk) addAll(prefix string, at *url.URL, entries []entry) error {
	page := w.source.folderPage(prefix, at, entries)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pages = append(w.pages, page)
	for _, e := range entries {
		if err := w.add(prefix, at, e); err != nil {
			return err
		}
	}
	return nil
}

// folderPage leaves out the seal, which is watched apart, and the times of folders, which
// a file that comes and goes would change. Servers need not list in any one order.
func (s *Server) folderPage(prefix string, at *url.URL, entries []entry) backend.Page {
	var kept []entry
	for _, e := range entries {
		if e.Type == "directory" {
			e.Modified, e.Size = "", 0
		}
		if prefix+e.Name != seal.TreeName {
			kept = append(kept, e)
		}
	}
	slices.SortFunc(kept, func(a, b entry) int { return strings.Compare(a.Name, b.Name) })
	return backend.Page{Kind: backend.FolderPage, Name: prefix, Entries: len(kept), Sum: sumOfEntries(s.object(dataset.File{Name: prefix}, at), kept)}
}

func sumOfEntries(folder string, entries []entry) dataset.Hash {
	h := sha256.New()
	out := json.NewEncoder(h)
	out.Encode(folder)
	out.Encode(entries)
	return dataset.Hash(h.Sum(nil))
}

// repeats reports whether some listing occurs loopRounds times.
func repeats(listings []dataset.Hash) bool {
	seen := map[dataset.Hash]int{}
	return slices.ContainsFunc(listings, func(h dataset.Hash) bool {
		seen[h]++
		return seen[h] == loopRounds
	})
}

// add takes one entry of the folder whose listing came from at.
func (w *walk) add(prefix string, at *url.URL, e entry) error {
	f := dataset.File{Name: prefix + e.Name}
	switch {
	case e.isTop:
		w.topMode = e.permissions()
		return nil
	case strings.Contains(e.Name, "/"):
		return backend.UnsafeName(f.Name)
	case f.Name == seal.TreeName:
		return nil
	case e.Type == "other":
		w.others = append(w.others, f.Name)
		return nil
	case e.Type == "directory":
		f.Mode = fs.ModeDir | e.permissions()
	case e.Type == "link":
		f.Mode, f.Link = fs.ModeSymlink, e.Target
	case e.Type == "file":
		f.Size, f.Version, f.Mode = e.Size, e.ETag, e.permissions()
		f.Object = w.source.object(f, &url.URL{Path: at.Path + e.Name, RawQuery: at.RawQuery})
		if sum, _ := backend.HexChecksum(e.SHA256); sum.Algorithm == dataset.SHA256 {
			f.Checksum = sum
		}
		if guess := f; !rest.StrongETag(f.Version) {
			modified, _ := http.ParseTime(e.Modified)
			guess.Version = fmt.Sprintf(`"%x-%x"`, modified.Unix(), e.Size)
			w.guesses[f.Name] = guess
		}
		if e.bare {
			w.bare[f.Name] = true
		}
	default:
		return fmt.Errorf("%w: %q has the unknown type %q", backend.ErrUnsupported, f.Name, e.Type)
	}
	return w.tree.Add(f)
}

// readFolder returns a folder's entries, and the URL that they came from in the end, once no file in it can be written again under the same time.
func (s *Server) readFolder(ctx context.Context, folder string) ([]entry, *url.URL, error) {
	entries, resp, err := s.readEntries(ctx, s.at(folder))
	if err != nil {
		return nil, nil, err
	}
	s.servedFrom(resp.Request.URL)
	if mode := resp.Header.Get("Mete-Mode"); folder == "" && mode != "" { // as an entry, it is watched like any other
		entries = append(entries, entry{Mode: mode, isTop: true})
	}
	for _, e := range entries {
		if e.Type == "file" && !rest.StrongETag(e.ETag) && e.Modified == resp.Header.Get("Date") { // it may get no HEAD
			return entries, resp.Request.URL, rest.OutlastSecond(ctx, e.Modified, resp.Header)
		}
	}
	return entries, resp.Request.URL, nil
}
