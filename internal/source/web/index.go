package web

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// An entry is an item of a folder, as nginx's "autoindex_format json" gives it.
type entry struct {
	Name     string `json:"name"`
	Type     string `json:"type"` // file, directory or other; our own vault adds link
	Size     int64  `json:"size"`
	Modified string `json:"mtime"`

	// Our own vault adds these. The first two save a HEAD for each file.
	ETag   string `json:"etag"`
	SHA256 string `json:"sha256"`
	Mode   string `json:"mode"` // octal
	Target string `json:"target"`

	isTop bool // it stands for the tree's top folder, and has only a Mode
}

// permissions are 0 if the server does not say.
func (e entry) permissions() fs.FileMode {
	mode, _ := strconv.ParseUint(e.Mode, 8, 32)
	return fs.FileMode(mode).Perm()
}

var errNotJSON = fmt.Errorf("%w: this is not a JSON listing", backend.ErrUnsupported)

func (s *Server) getEntries(ctx context.Context, folder *url.URL) ([]entry, *http.Response, error) {
	const advice = `in nginx, set "autoindex on; autoindex_format json;"`
	header := http.Header{"Accept": {"application/json"}}
	if below, ok := strings.CutPrefix(folder.Path, s.base.Path); ok && s.tree {
		header.Set("Mete-Depth", strconv.Itoa(strings.Count(below, "/"))) // by which our own vault tells the links that leave this tree
	}
	resp, err := s.do(ctx, http.MethodGet, folder, header)
	if backend.RefusedWith(err, http.StatusForbidden) {
		return nil, nil, fmt.Errorf("%w, and that folders can be listed: %s", err, advice)
	} else if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	forgetFresh(ctx, resp)
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxFolderBytes+1))
	if err != nil {
		return nil, nil, err
	}
	if len(body) > maxFolderBytes {
		return nil, nil, backend.ErrTooLarge
	}
	var entries []entry
	if err := json.Unmarshal(body, &entries); err != nil && isCutOff(resp.Header, body) {
		return nil, nil, errors.New("its listing was cut off")
	} else if err != nil || entries == nil {
		return nil, nil, fmt.Errorf("%w; %s", errNotJSON, advice)
	}
	if len(entries) == 0 && isFile(resp.Header, body) {
		return nil, nil, fmt.Errorf(`%w: an index file hides the listing of this folder; in nginx, set "index .none;"`, backend.ErrUnsupported)
	}
	if !utf8.Valid(body) { // decoding would have changed the name
		return nil, nil, fmt.Errorf("%w: a name in this folder is not UTF-8; rename it", backend.ErrUnsupported)
	}
	return entries, resp, nil
}

// isCutOff reports whether an answer is the beginning of a listing. A proxy may pass one on as whole, if the vault gave no length.
// What has an ETag is a file, and would be the same next time.
func isCutOff(h http.Header, body []byte) bool {
	if h.Get("ETag") != "" || !strings.HasPrefix(h.Get("Content-Type"), "application/json") {
		return false
	}
	err := json.NewDecoder(bytes.NewReader(body)).Decode(new(json.RawMessage))
	return len(body) == 0 || body[0] == '[' && errors.Is(err, io.ErrUnexpectedEOF)
}

// isFile reports whether an empty listing is really a file that holds "[]". A server gives a
// time and an ETag only with a file. A cache may add them to a listing, but leaves nginx's own spelling of it.
func isFile(h http.Header, body []byte) bool {
	return rest.VersionIsMtime(dataset.File{Size: int64(len(body)), Version: strings.TrimPrefix(h.Get("ETag"), "W/")}) ||
		h.Get("Last-Modified") != "" && string(body) != "[\r\n\r\n]"
}
