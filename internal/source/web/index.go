package web

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/spool"
)

// An entry is an item of a folder.
type entry struct {
	Name     string
	Type     string // file, directory or other; our own vault adds link
	Size     int64
	Modified string // as HTTP writes a time

	// Our own vault adds these. The first two save a HEAD for each file.
	ETag    string
	SHA256  string
	Mode    string // octal
	Target  string
	ModTime int64 // as in dataset.File
	Live    bool  // the link leads to something
	Dated   bool  // as in dataset.File

	isTop bool // it stands for the tree's top folder, and has only a Mode
	bare  bool // the listing gave only Name and Type, so a file takes a HEAD
	// sizeText is the size as nginx's HTML index writes it, and is empty in any other listing.
	sizeText string
}

func (e *entry) fields(c *spool.Coder) {
	c.Text(&e.Name, &e.Type, &e.Modified, &e.ETag, &e.SHA256, &e.Mode, &e.Target, &e.sizeText)
	c.Int(&e.Size)
	c.Int(&e.ModTime)
	c.Flags(&e.isTop, &e.bare, &e.Live, &e.Dated)
}

// An index is a folder's entries, of which there may be millions.
type index = *spool.List[entry]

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

func (s *Server) getEntries(ctx context.Context, folder *url.URL) (index, *http.Response, error) {
	header := http.Header{"Accept": {"application/json, text/html;q=0.5"}}
	if below, ok := strings.CutPrefix(folder.Path, s.base.Path); ok && s.tree {
		header.Set("Mete-Depth", strconv.Itoa(strings.Count(below, "/"))) // by which our own vault tells the links that leave this tree
	}
	if backend.ModesOnly(ctx) {
		header.Set("Mete-Modes-Only", "1") // which spares our own vault the opening of each file
	}
	resp, err := s.do(ctx, http.MethodGet, folder, header)
	if backend.RefusedWith(err, http.StatusForbidden) {
		return nil, nil, fmt.Errorf("%w, and that folders can be listed: %s", err, listingAdvice)
	} else if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	forgetFresh(ctx, resp)
	entries, tally := spool.New((*entry).fields), dataset.Tally{}
	defer func() { s.arriving.Add(-int64(entries.Len())) }()
	err = parseListing(resp, func(e entry) error {
		if s.options.IgnoreETags { // each server may have its own times too
			if e.bare {
				s.listsBare.Store(true)
			}
			e = entry{Name: e.Name, Type: e.Type, Size: e.Size, Mode: e.Mode, Target: e.Target, Live: e.Live, bare: true}
		}
		if entries.Add(e); s.arriving.Add(1) > dataset.MaxEntries || tally.Count(len(e.Name)+len(e.Type)+len(e.Modified)+len(e.ETag)+len(e.SHA256)+len(e.Mode)+len(e.Target)) != nil {
			return backend.ErrTooLarge
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return entries, resp, nil
}

// A watchedBody remembers why a read failed, so that a broken connection is not taken for a malformed listing.
type watchedBody struct {
	io.Reader
	failure error
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if err != nil && err != io.EOF {
		b.failure = err
	}
	return n, err
}

var listingReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// parseListing calls add for each entry in the answer for a folder, in whichever form the server gave it.
func parseListing(resp *http.Response, add func(entry) error) (err error) {
	watched := &watchedBody{Reader: resp.Body}
	body := listingReaders.Get().(*bufio.Reader)
	defer listingReaders.Put(body)
	body.Reset(watched)
	start, _ := body.Peek(64)
	if kind, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type")); kind != "text/html" || bytes.HasPrefix(bytes.TrimSpace(start), []byte("[")) {
		err = parseJSON(resp.Header, body, add)
	} else {
		err = parseHTML(resp, body, add)
	}
	return cmp.Or(watched.failure, err)
}

func parseHTML(resp *http.Response, r io.Reader, add func(entry) error) error {
	body, _ := io.ReadAll(io.LimitReader(r, backend.MaxAnswerBytes+1)) // the caller reports a failed read
	if len(body) > backend.MaxAnswerBytes {
		return backend.ErrAnswerTooLarge
	}
	entries, err := parseIndex(body, resp.Request.URL)
	if resp.Header.Get("ETag")+resp.Header.Get("Last-Modified") != "" {
		err = errors.New("it is a stored page, such as index.html, and need not name every file")
	}
	if err != nil {
		return fmt.Errorf("%w: %w; %s", errNoIndex, err, listingAdvice)
	}
	for _, e := range entries {
		if err := add(e); err != nil {
			return err
		}
	}
	return nil
}
