package source

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/spool"
)

// A Document is a file that is always fetched whole, such as a list of checksums. Its server need
// not give ETags, ranges or answers to HEAD. Its requests are not billed. It is safe for concurrent use.
type Document struct {
	source Source
	url    string // redacted
	last   atomic.Pointer[fetched]
}

// A fetched is the outcome of one download.
type fetched struct {
	text      spool.Text
	stamp     dataset.Hash // of the file's size, ETag and time, just before
	firstSeen time.Time    // with that stamp
	began     time.Time
}

const (
	// stampSettles is how long a stamp must have stood before a download, to vouch for it. A stamp tells only whole seconds apart.
	stampSettles = 2 * time.Second
	// documentLife is how long a stamp may then vouch for it. A publisher can keep a file's size and time.
	documentLife = 10 * time.Minute
)

// NewDocument returns the document at a URL. o are the options of the vault at vaultURL. It contacts no server.
func NewDocument(ctx context.Context, rawURL, vaultURL string, o Options) (*Document, error) {
	if path, _, _ := strings.Cut(rawURL, "?"); strings.HasSuffix(path, "/") {
		return nil, fmt.Errorf("%w: %s is a folder; give the URL of a file", ErrUnsupported, Redact(rawURL))
	}
	src, err := New(ctx, rawURL, o.For(vaultURL, rawURL))
	if err != nil {
		return nil, err
	}
	return &Document{source: src, url: Redact(rawURL)}, nil
}

// Forget makes the next Open download the document.
func (d *Document) Forget() {
	if last := d.last.Load(); last != nil {
		d.last.Store(&fetched{stamp: last.stamp, firstSeen: last.firstSeen})
	}
}

// Open makes one attempt to get the whole document, and refuses one of over limit bytes. While the
// server shows no change, most calls cost only a HEAD.
func (d *Document) Open(ctx context.Context, limit int64) (io.ReadCloser, error) {
	stamp, _ := d.source.Peek(ctx, Page{Kind: MarkerPage}) // zero if HEAD fails, and then GET decides
	now := fetched{text: spool.NewText(), stamp: stamp, firstSeen: time.Now(), began: time.Now()}
	if last := d.last.Load(); last != nil && last.stamp == stamp && stamp != (dataset.Hash{}) && stamp != backend.Unversioned {
		if now.firstSeen = last.firstSeen; last.began.Sub(last.firstSeen) >= stampSettles && time.Since(last.began) < documentLife {
			return last.text.Open(), nil
		}
	}
	body, err := Insist(ctx, func() (*Answer, error) { return d.source.Open(ctx, dataset.File{}, 0, backend.WholeFile) })
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if size, err := io.Copy(now.text, io.LimitReader(body, limit+1)); err != nil {
		return nil, fmt.Errorf("%s: the answer was cut off: %w", d.url, err)
	} else if size > limit {
		return nil, fmt.Errorf("%w: %s has over %d bytes; check the URL", ErrUnsupported, d.url, limit)
	}
	d.last.Store(&now)
	return now.text.Open(), nil
}
