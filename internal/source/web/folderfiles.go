package web

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"mete/internal/source/backend"
)

// folderFiles is what a listing says of a folder's files. A folder may have millions, so they are known and sorted by the hashes of their names.
type folderFiles []listedFile

type listedFile struct {
	name           uint64
	size, modified int64 // the latter in Unix seconds, or undated
}

const undated = math.MinInt64

var nameSeed = maphash.MakeSeed()

// find returns a file's size, and its time, which is zero if the listing gives none.
func (files folderFiles) find(name string) (size int64, modified time.Time, found bool) {
	n, found := slices.BinarySearchFunc(files, maphash.String(nameSeed, name), func(f listedFile, name uint64) int { return cmp.Compare(f.name, name) })
	if !found {
		return 0, modified, false
	} else if files[n].modified != undated {
		modified = time.Unix(files[n].modified, 0).UTC()
	}
	return files[n].size, modified, true
}

// filesIn returns a folder's files, and the URL that its listing came from in the end.
func (s *Server) filesIn(ctx context.Context, folder *url.URL) (folderFiles, *url.URL, error) {
	entries, resp, err := s.readEntries(ctx, folder)
	if err != nil {
		return nil, nil, naming(folder, backend.Vanished(err))
	}
	files, err := filesOf(entries)
	return files, resp.Request.URL, err
}

// filesOf never returns nil files without an error.
func filesOf(entries index) (folderFiles, error) {
	files := make(folderFiles, 0, entries.Len())
	err := entries.Each(func(e entry) error {
		if e.Type == "file" {
			f := listedFile{maphash.String(nameSeed, e.Name), e.Size, undated}
			if modified, err := http.ParseTime(e.Modified); err == nil {
				f.modified = modified.Unix()
			}
			files = append(files, f)
		}
		return nil
	})
	slices.SortFunc(files, func(a, b listedFile) int { return cmp.Compare(a.name, b.name) })
	return files, err
}
