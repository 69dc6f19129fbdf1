package source

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"mete/internal/dataset"
)

const maxFolderBytes = 128 << 20

// An entry is an item of a folder, as nginx's "autoindex_format json" gives it.
// Our own vault adds ETag and SHA256, which saves a HEAD for each file.
type entry struct {
	Name   string `json:"name"`
	Type   string `json:"type"`
	Size   int64  `json:"size"`
	ETag   string `json:"etag"`
	SHA256 string `json:"sha256"`
}

func (s *httpSource) listTree(ctx context.Context) ([]dataset.File, error) {
	var tree listing
	for folders := []string{""}; len(folders) > 0; folders = folders[1:] {
		folder := folders[0]
		var entries []entry
		read := func() (err error) {
			entries, err = s.readFolder(ctx, folder)
			return naming(s.at(folder), err)
		}
		var err error
		if folder == "" {
			err = read()
		} else {
			err = persist(ctx, read)
		}
		if err != nil {
			return nil, err
		}
		below, err := addEntries(&tree, folder, entries)
		if err != nil {
			return nil, naming(s.at(folder), err)
		}
		folders = append(folders, below...)
	}
	files, err := tree.finish()
	if err != nil {
		return nil, naming(&s.base, err)
	}
	if err := headEach(ctx, files, func(f dataset.File) bool { return !strong(f.Version) }, s.head); err != nil {
		return nil, err
	}
	return files, nil
}

// addEntries adds a folder's files to the tree, and returns its subfolders.
func addEntries(tree *listing, folder string, entries []entry) (below []string, err error) {
	for _, e := range entries {
		name := folder + e.Name
		switch {
		case strings.Contains(e.Name, "/"):
			err = unsafeName(name)
		case e.Type == "directory":
			err = tree.admit(name)
			below = append(below, name+"/")
		case e.Type == "file":
			sum, _ := hexChecksum(e.SHA256)
			if sum.Algorithm != dataset.SHA256 {
				sum = dataset.Checksum{}
			}
			err = tree.add(dataset.File{Name: name, Size: e.Size, Version: e.ETag, Checksum: sum})
		case e.Type != "other": // sockets, devices and broken links hold no data
			err = fmt.Errorf("%w: %q has the unknown type %q", ErrUnsupported, name, e.Type)
		}
		if err != nil {
			return nil, err
		}
	}
	return below, nil
}

func (s *httpSource) readFolder(ctx context.Context, folder string) ([]entry, error) {
	const advice = `in nginx, set "autoindex on; autoindex_format json;"`
	ctx, cancel := context.WithTimeout(ctx, 4*metadataTimeout)
	defer cancel()
	resp, err := s.do(ctx, http.MethodGet, s.at(folder), http.Header{"Accept": {"application/json"}})
	if refusedWith(err, http.StatusForbidden) {
		return nil, fmt.Errorf("%w, and that folders can be listed: %s", err, advice)
	} else if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxFolderBytes+1))
	if err != nil {
		return nil, err
	}
	if len(body) > maxFolderBytes {
		return nil, errTooLarge
	}
	var entries []entry
	if json.Unmarshal(body, &entries) != nil || entries == nil {
		return nil, fmt.Errorf("%w: this is not a JSON listing; %s", ErrUnsupported, advice)
	}
	if !utf8.Valid(body) { // decoding would have changed the name
		return nil, fmt.Errorf("%w: a name in this folder is not UTF-8; rename it", ErrUnsupported)
	}
	return entries, nil
}
