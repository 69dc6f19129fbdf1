package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/spool"
)

// A Document is a file that is always fetched whole, such as a list of checksums or a repository's pointer. It keeps
// its last download, and makes another only if the file may have changed. Its server need not give ETags, ranges or
// answers to HEAD. It is safe for concurrent use.
type Document struct {
	source Source
	name   string        // in the source
	url    string        // redacted
	life   time.Duration // for which a time and a size may vouch for a download. A publisher can keep both
	last   atomic.Pointer[fetched]
}

// A fetched is the outcome of one download.
type fetched struct {
	text      spool.Text
	size      int64
	edition   backend.Edition
	stamp     dataset.Hash // of the file's size, ETag and time, just before. It is zero if no poll came first
	firstSeen time.Time    // with that edition and stamp
	began     time.Time    // zero once it has been forgotten
}

const (
	// stampSettles is how long a time and a size must have stood before a download, to vouch for it. They tell only whole seconds apart.
	stampSettles = 2 * time.Second
	// documentLife is the life of a NewDocument.
	documentLife = 10 * time.Minute
)

// ErrTooLong is for a document that has more bytes than its reader allows.
var ErrTooLong = backend.Mark(errors.New("check the URL"), ErrUnsupported)

// NewDocument returns the document at a URL. o are the options of the vault at vaultURL. It contacts no server.
func NewDocument(ctx context.Context, rawURL, vaultURL string, o Options) (*Document, error) {
	if path, _, _ := strings.Cut(rawURL, "?"); strings.HasSuffix(path, "/") {
		return nil, fmt.Errorf("%w: %s is a folder; give the URL of a file", ErrUnsupported, Redact(rawURL))
	}
	src, err := New(ctx, rawURL, o.For(vaultURL, rawURL))
	if err != nil {
		return nil, err
	}
	return &Document{source: src, url: Redact(rawURL), life: documentLife}, nil
}

// DocumentIn returns the file of this name in a tree. If its version is only a time and a size, it is downloaded again once in each life.
func DocumentIn(tree Source, name string, life time.Duration) *Document {
	return &Document{source: tree, name: name, url: name, life: life}
}

// Forget makes the next Open or Fetch download the document, unless its version proves that it has not changed.
func (d *Document) Forget() {
	if last := d.last.Load(); last != nil {
		forgotten := *last
		forgotten.began = time.Time{}
		d.last.CompareAndSwap(last, &forgotten)
	}
}

// Upkeep is what it costs to follow a Document.
type Upkeep struct {
	Bytes int64
	// Again is the longest time between two downloads of the same bytes. It is 0 if the version proves them unchanged, and so they are downloaded once.
	Again time.Duration
}

// Upkeep goes by the last download, and is zero if there has been none.
func (d *Document) Upkeep() Upkeep {
	switch last := d.last.Load(); {
	case last == nil:
		return Upkeep{}
	case last.edition.Proves:
		return Upkeep{Bytes: last.size}
	case !last.edition.Same(last.edition): // the server gives no version, so every check is a download
		return Upkeep{last.size, time.Nanosecond}
	default:
		return Upkeep{last.size, d.life}
	}
}

// settled reports whether an unchanged time and size may stand for a download's bytes.
func (d *Document) settled(f *fetched) bool {
	return f.began.Sub(f.firstSeen) >= stampSettles && time.Since(f.began) < d.life
}

// Open is Fetch for a large file, which a cache would download for each request that bypassed it.
// While the server shows no change, most calls cost only a HEAD that the cache may answer.
func (d *Document) Open(ctx context.Context, limit int64) (io.ReadCloser, error) {
	stamp, _ := d.source.Peek(ctx, Page{Kind: MarkerPage, Name: d.name}) // zero if HEAD fails, and then GET decides
	if last := d.last.Load(); last != nil && last.stamp == stamp && stamp != (dataset.Hash{}) && stamp != backend.Unversioned && d.settled(last) {
		return last.text.Open(), nil
	}
	return d.fetch(ctx, limit, stamp, Insist)
}

// Fetch makes one attempt to get the whole document, and refuses one of over limit bytes.
func (d *Document) Fetch(ctx context.Context, limit int64) (io.ReadCloser, error) {
	return d.fetch(ctx, limit, dataset.Hash{}, func(_ context.Context, request func() (*Answer, error)) (*Answer, error) { return request() })
}

func (d *Document) fetch(ctx context.Context, limit int64, stamp dataset.Hash, send func(context.Context, func() (*Answer, error)) (*Answer, error)) (io.ReadCloser, error) {
	last, now := d.last.Load(), fetched{text: spool.NewText(), stamp: stamp, began: time.Now()}
	if last != nil && (last.edition.Proves || last.stamp == stamp && d.settled(last)) {
		ctx = backend.Unless(ctx, last.edition)
	}
	body, err := send(ctx, func() (*Answer, error) { return d.source.Open(ctx, dataset.File{Name: d.name}, 0, backend.WholeFile) })
	switch {
	case errors.Is(err, backend.ErrUnchanged) && !last.edition.Proves:
		return last.text.Open(), nil
	case errors.Is(err, backend.ErrUnchanged):
		now.text, now.size, now.edition = last.text, last.size, last.edition
	case err != nil:
		return nil, err
	default:
		defer body.Close()
		if now.size, err = io.Copy(now.text, io.LimitReader(body, limit+1)); err != nil {
			return nil, fmt.Errorf("%s: the answer was cut off: %w", d.url, err)
		} else if now.size > limit {
			return nil, fmt.Errorf("%w: %s has over %d bytes; %w", ErrUnsupported, d.url, limit, ErrTooLong)
		}
		now.edition = body.Edition
	}
	if now.firstSeen = time.Now(); last != nil && last.stamp == stamp && (last.edition == now.edition || last.edition.Same(now.edition)) {
		now.firstSeen = last.firstSeen
	}
	d.last.Store(&now)
	return now.text.Open(), nil
}
