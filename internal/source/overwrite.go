package source

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
)

// nginx's open_file_cache answers a HEAD with a file's old ETag, while it sends the bytes that have been written over
// the old ones. Only the listing of the file's folder is never cached. So that too must confirm what no hash will judge.

// crowd is the most files that a folder may have, and still be listed after each read. The cost of
// that grows with the square of their number, so a larger one is listed only once more, by Overwritten.
const crowd = 1000

// A folder that has never been seen to list is no part of the dataset, and may never answer. It is given up once it has failed so often, and for so long.
const (
	folderTries    = 3
	folderPatience = 2 * time.Second
)

// A witness lists one folder for all the reads that wait to be confirmed by it.
type witness struct {
	begun atomic.Int64 // listings so far

	mu      sync.Mutex // held during a listing
	last    int64      // which of them files is from
	files   map[string]entry
	serves  bool // the server is known to list this folder
	excused bool // it does not, or the folder is crowded

	agreed   map[string]string // the version that a listing has shown, of each file that the tree's own listing did not
	failures int               // to find out whether it is served
	failing  time.Time         // since
}

// givesUp counts a failure to find out whether the folder is served.
func (w *witness) givesUp() bool {
	if w.failures++; w.failures == 1 {
		w.failing = time.Now()
	}
	return w.failures >= folderTries && time.Since(w.failing) >= folderPatience
}

// confirmListed asks whether a file's folder shows, as of now, the time and size that its ETag is made of.
func (s *httpSource) confirmListed(ctx context.Context, f dataset.File) error {
	folder, name := s.folderOf(f)
	if folder == nil {
		return nil
	}
	// A tree's folders have been listed before, apart from hidden ones.
	wasListed := s.tree && !strings.Contains("/"+f.Name, "/.")
	known, _ := s.witnesses.LoadOrStore(folder.Path, &witness{serves: wasListed, agreed: map[string]string{}})
	w := known.(*witness)
	tooOld := w.begun.Load()
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.serves && !w.excused {
		var err error
		if w.serves, err = s.lists(ctx, folder); err != nil && (errors.Is(ctx.Err(), context.Canceled) || !w.givesUp()) {
			return err
		}
		w.excused = !w.serves
	}
	if w.last <= tooOld && !w.excused {
		this := w.begun.Add(1)
		files, err := s.filesIn(ctx, folder)
		if err != nil {
			return err
		}
		if w.last, w.files, w.excused = this, files, len(files) > crowd; w.excused {
			w.files = nil
		}
	}
	if w.excused {
		return nil
	}
	if !wasListed && w.agreed[name] != f.Version {
		// A listing that lacks it, or is older, may hide it or come from a cache.
		served, _ := nginxTime(f)
		listed, err := http.ParseTime(w.files[name].Modified)
		if err != nil || listed.Before(served) {
			return nil
		} else if listed.Equal(served) {
			w.agreed[name] = f.Version
		}
	}
	return heldTo(w.files, name, f)
}

// folderOf returns the folder whose listing would speak for a file, if any would, and the file's name there.
func (s *httpSource) folderOf(f dataset.File) (folder *url.URL, name string) {
	u := s.locate(f)
	if _, ok := nginxTime(f); !ok || f.Object != s.object(f, u) { // the second has been redirected
		return nil, ""
	}
	folder = u.ResolveReference(&url.URL{Path: "./", RawQuery: u.RawQuery})
	return folder, path.Base(u.Path)
}

// lists reports whether a folder is served as a listing. It asks by HEAD, as what is there instead may be billed.
func (s *httpSource) lists(ctx context.Context, folder *url.URL) (bool, error) {
	resp, err := s.do(ctx, http.MethodHead, folder, http.Header{"Accept": {"application/json"}})
	if err != nil {
		_, refused := errors.AsType[*refusal](err)
		busy := refusedWith(err, http.StatusTooManyRequests) || refusedWith(err, http.StatusServiceUnavailable)
		if Fatal(err) || refused && !busy {
			return false, nil
		}
		return false, err
	}
	resp.Body.Close()
	if resp.Request.URL.Path != folder.Path || resp.Header.Get("ETag") != "" || !strings.HasPrefix(resp.Header.Get("Content-Type"), "application/json") {
		return false, nil
	}
	if _, _, err = s.readEntries(ctx, folder); Fatal(err) { // some other JSON
		return false, nil
	}
	return err == nil, err
}

func (s *httpSource) filesIn(ctx context.Context, folder *url.URL) (map[string]entry, error) {
	entries, _, err := s.readEntries(ctx, folder)
	files := map[string]entry{}
	for _, e := range entries {
		if e.Type == "file" {
			files[e.Name] = e
		}
	}
	return files, naming(folder, vanished(err))
}

// heldTo compares a file that has been listed with its entry. One that has lost that may have been written to first, or under its new name.
func heldTo(files map[string]entry, name string, f dataset.File) error {
	e, ok := files[name]
	if !ok {
		return fmt.Errorf("%w: %q is still served, but is no longer listed; run again to sync the new version", ErrChanged, name)
	}
	served, _ := nginxTime(f)
	if listed, err := http.ParseTime(e.Modified); err == nil && !listed.Equal(served) {
		return fmt.Errorf("%w: %q is served as of %v, but is now listed as of %v; run again to sync the new version, once any cache has let go of the old",
			ErrChanged, name, served, listed)
	}
	return nil
}

// Crowded returns, folder by folder, those of a tree's files whose reads neither a hash nor a listing has confirmed.
func Crowded(src Source, files []dataset.File) (folders [][]int) {
	s, ok := src.(*httpSource)
	if !ok {
		return nil
	}
	count, unconfirmed := map[string]int{}, map[string][]int{}
	for n, f := range files {
		dir := path.Dir(f.Name)
		if count[dir]++; f.Size == 0 || f.Checksum.Trusted() || strings.Contains("/"+f.Name, "/.") {
			continue
		}
		if folder, _ := s.folderOf(f); folder != nil {
			unconfirmed[dir] = append(unconfirmed[dir], n)
		}
	}
	for dir, some := range unconfirmed {
		if count[dir] > crowd*9/10 { // it may have grown into a crowd since
			folders = append(folders, some)
		}
	}
	return folders
}

// Overwritten lists one of the folders that Crowded gave, in one attempt. If some of its files have changed, it returns them with ErrChanged.
func Overwritten(ctx context.Context, src Source, files []dataset.File, folder []int) (changed []int, err error) {
	s := src.(*httpSource)
	u, _ := s.folderOf(files[folder[0]])
	listed, err := s.filesIn(ctx, u)
	if err != nil {
		return nil, err
	}
	for _, n := range folder {
		if differs := heldTo(listed, path.Base(files[n].Name), files[n]); differs != nil {
			changed, err = append(changed, n), naming(u, differs)
		}
	}
	return changed, err
}
