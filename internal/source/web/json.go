package web

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// This file reads the JSON listings of nginx, Caddy and our own vault, an entry at a time.

// A jsonEntry is an entry as the server writes it.
type jsonEntry struct {
	Name                              entryName
	Type, Mtime, ETag, SHA256, Target text
	Size                              int64
	ModTime                           int64 `json:"mtime_ns"`
	Live, Dated                       bool
	Mode                              any   // Caddy's is a number, and for a link is not that of what it serves
	IsDir                             *bool `json:"is_dir"` // only Caddy has this and the next two
	IsLink                            bool  `json:"is_symlink"`
	Written                           text  `json:"mod_time"`
}

func (e jsonEntry) entry() entry {
	switch mode, _ := e.Mode.(string); {
	case e.IsDir == nil:
		return entry{Name: string(e.Name), Type: string(e.Type), Size: e.Size, Modified: string(e.Mtime),
			ETag: string(e.ETag), SHA256: string(e.SHA256), Mode: mode, Target: string(e.Target), ModTime: e.ModTime, Live: e.Live, Dated: e.Dated}
	case *e.IsDir:
		return bareEntry(strings.TrimSuffix(string(e.Name), "/") + "/")
	}
	file := bareEntry(string(e.Name))
	if written, err := time.Parse(time.RFC3339, string(e.Written)); err == nil && !e.IsLink { // these can only show that a mirror or a cache lags
		file.Size, file.ModTime = e.Size, dataset.ModTimeOf(written)
	}
	return file
}

// A text is a string that must be UTF-8. Package json would otherwise replace the other bytes, and so change a name.
type text string

var errNotUTF8 = fmt.Errorf("%w: a name in this folder is not UTF-8; rename it", backend.ErrUnsupported)

func (t *text) UnmarshalJSON(quoted []byte) error {
	if !utf8.Valid(quoted) {
		return errNotUTF8
	} else if quoted[0] != '"' || bytes.IndexByte(quoted, '\\') >= 0 {
		return json.Unmarshal(quoted, (*string)(t))
	}
	*t = text(quoted[1 : len(quoted)-1])
	return nil
}

// An entryName keeps bytes that are not UTF-8, so that it is refused only if it is selected.
type entryName string

func (n *entryName) UnmarshalJSON(quoted []byte) error {
	if quoted[0] != '"' || bytes.IndexByte(quoted, '\\') >= 0 {
		return (*text)(n).UnmarshalJSON(quoted)
	}
	*n = entryName(quoted[1 : len(quoted)-1])
	return nil
}

// maxEntryBytes is far more than the longest name and target take, however they are escaped.
const maxEntryBytes = 256 << 10

// Caddy reads only so many of a folder's entries, gives no sign of that, and may hide a few of them.
const caddyLimit, caddyHidden = 10000, 100

var errNotJSON = fmt.Errorf("%w; %s", errNoIndex, listingAdvice)

// parseJSON calls add for each entry of a listing.
func parseJSON(h http.Header, body *bufio.Reader, add func(entry) error) error {
	start, _ := body.Peek(len(emptyNginxFolder) + 1)
	if emptyOnCaddy(h, start) {
		return nil
	}
	ofNginx, ofCaddy, count := string(start) == emptyNginxFolder, false, 0
	readPlain := readNginxLines
	if bytes.HasPrefix(start, []byte(ownStart)) {
		readPlain = readOwnEntries
	}
	others, err := readPlain(body, func(e entry) error { count++; return add(e) })
	if others == nil {
		return err
	}
	size, err := decodeArray(others, func(e jsonEntry) error {
		if count++; count == 1 {
			ofCaddy = e.IsDir != nil
		}
		return add(e.entry())
	})
	switch {
	case err == io.EOF || err == io.ErrUnexpectedEOF:
		// A proxy may pass on the beginning of a listing as whole, if the vault gave no length. What has an ETag is a file, and would be the same next time.
		if h.Get("ETag") == "" && strings.HasPrefix(h.Get("Content-Type"), "application/json") {
			return errors.New("its listing was cut off")
		}
		return errNotJSON
	case err != nil:
		return err
	case count == 0 && isFile(h, size, ofNginx):
		return fmt.Errorf(`%w: an index file hides the listing of this folder; in nginx, set "index .none;"`, backend.ErrUnsupported)
	case ofCaddy && count > caddyLimit-caddyHidden && count <= caddyLimit:
		return fmt.Errorf("%w: Caddy may have cut it off at %d entries; raise its file_limit, %s", errNoIndex, caddyLimit, manifestAdvice)
	}
	return nil
}

// decodeArray reads a body that is one array of entries, and returns its size. Its errors are those of visit, errNotUTF8, an EOF or errNotJSON.
func decodeArray(body io.Reader, visit func(jsonEntry) error) (size int64, err error) {
	room := &io.LimitedReader{R: body, N: maxEntryBytes} // which is renewed for each entry, as the decoder holds one whole
	decoder := json.NewDecoder(room)
	failure := func(err error) error {
		if err == errNotUTF8 || room.N > 0 && (err == io.EOF || err == io.ErrUnexpectedEOF) {
			return err
		}
		return errNotJSON
	}
	if token, err := decoder.Token(); token != json.Delim('[') {
		return 0, failure(err)
	}
	for e := new(jsonEntry); decoder.More(); *e = (jsonEntry{}) {
		if err := decoder.Decode(e); err != nil {
			return 0, failure(err)
		} else if err := visit(*e); err != nil {
			return 0, err
		}
		size, room.N = size+maxEntryBytes-room.N, maxEntryBytes
	}
	if _, err := decoder.Token(); err != nil {
		return 0, failure(err)
	} else if _, err := decoder.Token(); err != io.EOF || room.N == 0 {
		return 0, errNotJSON
	}
	return size + maxEntryBytes - room.N, nil
}

const emptyNginxFolder = "[\r\n\r\n]"

// emptyOnCaddy reports whether an answer, of which start is the first bytes, is Caddy's for an empty folder.
// Its newer versions write that as null, and date it. A stored file would have an ETag, or offer ranges.
func emptyOnCaddy(h http.Header, start []byte) bool {
	whole := strings.TrimSuffix(string(start), "\n")
	return (whole == "null" || whole == "[]") && slices.Contains(h.Values("Server"), "Caddy") &&
		h.Get("ETag")+h.Get("Accept-Ranges") == "" && strings.HasPrefix(h.Get("Content-Type"), "application/json")
}

// isFile reports whether an empty listing is really a file that holds "[]". A server gives a
// time and an ETag only with a file. A cache may add them to a listing, but leaves nginx's own spelling of it.
func isFile(h http.Header, size int64, speltByNginx bool) bool {
	return rest.VersionIsMtime(dataset.File{Size: size, Version: strings.TrimPrefix(h.Get("ETag"), "W/")}) ||
		h.Get("Last-Modified") != "" && !speltByNginx
}
