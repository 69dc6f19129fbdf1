package web

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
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
	bare  bool // the listing gave only Name and Type, so a file takes a HEAD
}

// bareEntry takes a name that ends in "/" for a folder's.
func bareEntry(name string) entry {
	if folder, ok := strings.CutSuffix(name, "/"); ok {
		return entry{Name: folder, Type: "directory", bare: true}
	}
	return entry{Name: name, Type: "file", bare: true}
}

// plainName reports whether a name can be that of an entry in a folder.
func plainName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.Contains(name, "/")
}

// permissions are 0 if the server does not say.
func (e entry) permissions() fs.FileMode {
	mode, _ := strconv.ParseUint(e.Mode, 8, 32)
	return fs.FileMode(mode).Perm()
}

var errNoIndex = fmt.Errorf("%w: this is not a JSON listing or an HTML index that surely names every file", backend.ErrUnsupported)

const (
	manifestAdvice = "or give --seal, or --checksums with --files-from-checksums, which need no listing"
	listingAdvice  = `in nginx, set "autoindex on; autoindex_format json;"; ` + manifestAdvice
)

func (s *Server) getEntries(ctx context.Context, folder *url.URL) ([]entry, *http.Response, error) {
	header := http.Header{"Accept": {"application/json, text/html;q=0.5"}}
	if below, ok := strings.CutPrefix(folder.Path, s.base.Path); ok && s.tree {
		header.Set("Mete-Depth", strconv.Itoa(strings.Count(below, "/"))) // by which our own vault tells the links that leave this tree
	}
	resp, err := s.do(ctx, http.MethodGet, folder, header)
	if backend.RefusedWith(err, http.StatusForbidden) {
		return nil, nil, fmt.Errorf("%w, and that folders can be listed: %s", err, listingAdvice)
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
	entries, err := parseListing(resp, body)
	if err != nil {
		return nil, nil, err
	}
	for i, e := range entries {
		if s.options.IgnoreETags { // each server may have its own times too
			entries[i] = entry{Name: e.Name, Type: e.Type, Size: e.Size, Mode: e.Mode, Target: e.Target, bare: true}
		}
	}
	return entries, resp, nil
}

// parseListing reads the answer for a folder, in whichever form the server gave it.
func parseListing(resp *http.Response, body []byte) ([]entry, error) {
	h := resp.Header
	if kind, _, _ := mime.ParseMediaType(h.Get("Content-Type")); kind != "text/html" || json.Valid(body) {
		return parseJSON(h, body)
	}
	entries, err := parseIndex(body, resp.Request.URL)
	if h.Get("ETag")+h.Get("Last-Modified") != "" {
		err = errors.New("it is a stored page, such as index.html, and need not name every file")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w; %s", errNoIndex, err, listingAdvice)
	}
	return entries, nil
}

// Caddy reads only so many of a folder's entries, gives no sign of that, and may hide a few of them.
const caddyLimit, caddyHidden = 10000, 100

// parseJSON reads the listings of nginx, Caddy and our own vault.
func parseJSON(h http.Header, body []byte) ([]entry, error) {
	var items []struct {
		entry
		Mode  any   `json:"mode"`   // Caddy's is a number, and for a link is not that of what it serves
		IsDir *bool `json:"is_dir"` // only Caddy has this
	}
	if err := json.Unmarshal(body, &items); err != nil && isCutOff(h, body) {
		return nil, errors.New("its listing was cut off")
	} else if err != nil || items == nil {
		return nil, fmt.Errorf("%w; %s", errNoIndex, listingAdvice)
	}
	if len(items) == 0 && isFile(h, body) {
		return nil, fmt.Errorf(`%w: an index file hides the listing of this folder; in nginx, set "index .none;"`, backend.ErrUnsupported)
	}
	if !utf8.Valid(body) { // decoding would have changed the name
		return nil, fmt.Errorf("%w: a name in this folder is not UTF-8; rename it", backend.ErrUnsupported)
	}
	if n := len(items); n > caddyLimit-caddyHidden && n <= caddyLimit && items[0].IsDir != nil {
		return nil, fmt.Errorf("%w: Caddy may have cut it off at %d entries; raise its file_limit, %s", errNoIndex, caddyLimit, manifestAdvice)
	}
	entries := make([]entry, len(items))
	for i, item := range items {
		item.entry.Mode, _ = item.Mode.(string)
		switch {
		case item.IsDir == nil:
			entries[i] = item.entry
		case *item.IsDir:
			entries[i] = bareEntry(strings.TrimSuffix(item.Name, "/") + "/")
		default:
			entries[i] = bareEntry(item.Name)
		}
	}
	return entries, nil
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
