package web

import (
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"mete/internal/dataset"
)

// A server may list one version of a file and serve an older one, from a mirror or a cache. This file
// finds such files, and those for which the index cannot tell. See journal/bugs/lagging-mirror-mixes-releases.md.

// lagFindings collects what the HEADs of one listing show.
type lagFindings struct {
	lagging, undated, empty []string // as in backend.Listing
	// inHTML has, by the host of their index, the files that are served beside an HTML index that shows their times.
	// inNginx has, by folder, those whose index is nginx's own. Each folder may be listed in a zone of its own.
	inHTML, inNginx map[string][]shownTime
}

// add compares a file's entry in the index at folder with the answer to a HEAD. served.ModTime is 0 if that answer had no time.
func (l *lagFindings) add(listed, served dataset.File, folder *url.URL, mirrored bool) {
	bare := isBare(listed)
	dated := listed.ModTime != 0 && served.ModTime != 0
	exact := dated && hasExactTime(listed)
	if served.Size == 0 && listed.Version == bareVersion+"0" {
		l.empty = append(l.empty, listed.Name)
	}
	switch {
	case mirrored && served.Size == 0 && showsOtherSize(listed, served):
		l.lagging = append(l.lagging, listed.Name)
	case mirrored && !exact:
		l.undated = append(l.undated, listed.Name)
	case exact && (mirrored || bare):
		// A newer file passes, since many mirrors keep no times. So does one that is listed as empty.
		if served.ModTime/1e9 < listed.ModTime/1e9 && (bare || listed.Size > 0) || mirrored && served.Size != listed.Size {
			l.lagging = append(l.lagging, listed.Name)
		}
	case dated && bare:
		if l.inHTML == nil {
			l.inHTML, l.inNginx = map[string][]shownTime{}, map[string][]shownTime{}
		}
		f := timeShown(listed, served)
		if _, byNginx := nginxTime(served); byNginx && (!f.isOffset() || showsOtherSize(listed, served)) { // nginx lists and serves the same mtime
			l.lagging = append(l.lagging, f.name)
			return
		}
		if in := path.Dir(f.name); inNginxIndex(listed, served) {
			l.inNginx[in] = append(l.inNginx[in], f)
		}
		if served.Size > 0 {
			l.inHTML[folder.Host] = append(l.inHTML[folder.Host], f)
		}
	}
}

// hasExactTime reports whether an entry gives its file's time to the second. HTML gives no size, and minutes in no known zone.
func hasExactTime(listed dataset.File) bool {
	return listed.ModTime != 0 && (!isBare(listed) || listed.Size > 0 || listed.ModTime%int64(time.Minute) != 0)
}

// bearsOut reports whether an entry shows that the answer to a HEAD is about the file as it is now.
func bearsOut(listed, served dataset.File) bool {
	return hasExactTime(listed) && served.ModTime/1e9 == listed.ModTime/1e9 && served.Size == listed.Size
}

// allLagging returns the names of the files that are served older than they are listed, in order.
func (l *lagFindings) allLagging() []string {
	names := l.lagging
	for _, files := range l.inHTML {
		names = append(names, staleAmong(files)...)
	}
	for _, files := range l.inNginx {
		names = append(names, outOfZone(files)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// A shownTime sets the time that an HTML index shows for a file beside the time that its own server gives that file.
type shownTime struct {
	name  string
	shown int64 // in minutes, as if the index were in UTC
	ahead int64 // of the served time, in minutes; for a file that is not stale, this is the index's offset from UTC
}

func timeShown(listed, served dataset.File) shownTime {
	shown := listed.ModTime / int64(time.Minute)
	return shownTime{listed.Name, shown, shown - served.ModTime/int64(time.Minute)}
}

const hour = 60 // minutes

func (f shownTime) isOffset() bool {
	return f.ahead%15 == 0 && f.ahead >= -12*hour && f.ahead <= 14*hour
}

// staleAmong names the files of one server that a cache still serves in an older version. The files are compared with each other.
// It is for the caches that no query bypasses, such as nginx's open_file_cache.
// A file is stale if its index is further ahead of it than of another, unless the clocks can have changed between the two.
func staleAmong(files []shownTime) (names []string) {
	slices.SortFunc(files, func(a, b shownTime) int { return int(a.shown - b.shown) })
	byOffset := map[int64][]int64{}
	for _, f := range files {
		if f.isOffset() {
			byOffset[f.ahead] = append(byOffset[f.ahead], f.shown)
		}
	}
	for _, f := range files {
		hourOfDay := time.Unix(f.shown*60, 0).UTC().Hour()
		for offset, times := range byOffset {
			next, _ := slices.BinarySearch(times, f.shown-hour+1)
			together := next < len(times) && times[next] < f.shown+hour
			summerTime := f.ahead == offset+hour && (hourOfDay < 5 || hourOfDay >= 22)
			if f.ahead > offset && (!f.isOffset() || together && !summerTime) {
				names = append(names, f.name)
				break
			}
		}
	}
	return names
}

// noteIndex records the URL from which a folder's index came in the end. It keeps only those that do not follow from the top folder's.
func (s *Server) noteIndex(prefix string, at *url.URL) {
	if prefix == "" {
		s.topIndex.Store(at)
	} else if s.movedIndexes.Delete(prefix); !sameObject(at, s.indexOf(prefix)) {
		s.movedIndexes.Store(prefix, at)
	}
}

// indexOf returns the URL from which the index came that lists a file, or that of the folder at a prefix.
func (s *Server) indexOf(name string) *url.URL {
	prefix := name[:strings.LastIndex(name, "/")+1]
	if at, ok := s.movedIndexes.Load(prefix); ok {
		return at.(*url.URL)
	} else if top := s.topIndex.Load(); top != nil {
		return below(top, prefix)
	}
	return s.at(prefix)
}

// isMirrored reports whether a file was redirected to at, and apart from the index that lists it.
func (s *Server) isMirrored(f dataset.File, at *url.URL) bool {
	return !sameObject(at, s.locate(f)) && !sameObject(at, below(s.indexOf(f.Name), path.Base(f.Name)))
}

// foundOnMirror is backend.Traits.Mirrored.
func (s *Server) foundOnMirror(f dataset.File) bool {
	return s.onMirror.has([2]string{f.Name, f.Version})
}

func below(folder *url.URL, name string) *url.URL {
	return &url.URL{Host: folder.Host, Path: folder.Path + name, RawQuery: folder.RawQuery}
}

func sameObject(a, b *url.URL) bool { return a.Host == b.Host && objectAt(a) == objectAt(b) }
