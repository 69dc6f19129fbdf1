package source

import (
	"context"
	"crypto/sha256"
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
	tab    atomic.Pointer[Tab]
}

// A fetched is the outcome of one download.
type fetched struct {
	Download
	text      spool.Text
	untold    *atomic.Int64 // the downloads of these bytes that Tally has yet to report
	stamp     dataset.Hash  // of the file's size, ETag and time, just before. It is zero if no poll came first
	firstSeen time.Time     // with that edition and stamp
	began     time.Time     // zero once it has been forgotten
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
	size, err := d.checkSize(ctx, stamp)
	if err != nil {
		return nil, err
	}
	return d.fetch(ctx, limit, size, stamp, Insist)
}

// Fetch makes one attempt to get the whole document, and refuses one of over limit bytes.
func (d *Document) Fetch(ctx context.Context, limit int64) (io.ReadCloser, error) {
	return d.fetch(ctx, limit, 0, dataset.Hash{}, func(_ context.Context, request func() (*Answer, error)) (*Answer, error) { return request() })
}

// FetchObject is Fetch for a file of the tree that is never rewritten, and that takes the place of the document's own.
// The caller checks the bytes, and calls Drop if they are wrong.
func (d *Document) FetchObject(ctx context.Context, name string, limit int64) (io.ReadCloser, error) {
	last, now := d.last.Load(), fetched{Download: Download{Edition: backend.Edition{Object: name, Tag: name, Proves: true}}}
	if last != nil && last.Edition == now.Edition {
		return last.text.Open(), nil
	}
	paid := &charge{tab: d.tab.Load(), stamp: backend.SumOf(name)}
	budget, _ := ctx.Value(budgetKey{}).(Budget)
	if owed := d.owed(paid.stamp); budget.Most > 0 && owed > 0 && owed+limit > budget.Most {
		return nil, overBudget(name, limit)
	}
	paid.atLeast(limit)
	body, err := d.source.Open(ctx, dataset.File{Name: name}, 0, backend.WholeFile)
	if err != nil {
		paid.failed(err)
		return nil, err
	} else if err := d.download(&now, body, limit, paid); err != nil {
		return nil, err
	}
	d.last.Store(&now)
	return now.text.Open(), nil
}

// Drop discards the last download.
func (d *Document) Drop() { d.last.Store(nil) }

// fetch takes the size that the document is expected to have, or 0.
func (d *Document) fetch(ctx context.Context, limit, size int64, stamp dataset.Hash, send func(context.Context, func() (*Answer, error)) (*Answer, error)) (io.ReadCloser, error) {
	last, now := d.last.Load(), fetched{stamp: stamp, began: time.Now()}
	budget, _ := ctx.Value(budgetKey{}).(Budget)
	vouched := last != nil && (last.Edition.Proves || last.stamp == stamp && d.settled(last))
	var counts, spent bool
	if last != nil && (!vouched || last.Trust == suspect) && budget.Again != nil {
		counts, spent = budget.Again(last.Size)
	}
	if vouched && last.Trust == suspect && !spent {
		vouched = false
	}
	if vouched || spent {
		ctx = backend.Unless(ctx, last.Edition)
	}
	// A check that expects no news writes nothing to the disk. If it finds some, that is counted before it is read.
	paid := &charge{tab: d.tab.Load(), stamp: stamp}
	if last == nil || counts && !spent || !spent && last.stamp != stamp && (last.stamp != dataset.Hash{} || size > 0 && size != last.Size) {
		paid.atLeast(size)
	}
	body, err := send(ctx, func() (*Answer, error) { return d.source.Open(ctx, dataset.File{Name: d.name}, 0, backend.WholeFile) })
	if err != nil {
		paid.failed(err)
	} else if paid.bytes > 0 || last == nil || last.Edition != body.Edition && !last.Edition.Same(body.Edition) {
		paid.atLeast(min(body.Edition.Size, limit))
	}
	switch {
	case errors.Is(err, backend.ErrUnchanged) && !vouched:
		return nil, fmt.Errorf("only another read can show whether %s has changed, and that would take this peer past its limit on reads; %w", d.url, ErrCeiling)
	case errors.Is(err, backend.ErrUnchanged) && !last.Edition.Proves:
		return last.text.Open(), nil
	case errors.Is(err, backend.ErrUnchanged):
		now.text, now.Download, now.untold = last.text, last.Download, last.untold
	case err != nil:
		return nil, err
	default:
		now.Edition = body.Edition
		if err := d.download(&now, body, limit, paid); err != nil {
			return nil, err
		}
	}
	if now.firstSeen = time.Now(); last != nil && last.stamp == stamp && (last.Edition == now.Edition || last.Edition.Same(now.Edition)) && !last.firstSeen.IsZero() {
		now.firstSeen = last.firstSeen
	}
	now.Tab = stamp
	d.last.Store(&now)
	return now.text.Open(), nil
}

// download reads an answer into f, counts it, and closes it.
func (d *Document) download(f *fetched, body io.ReadCloser, limit int64, paid *charge) error {
	defer body.Close()
	err := f.fill(io.LimitReader(body, limit+1))
	if paid.bytes > 0 && err != nil {
		paid.atLeast(f.Size)
	} else if paid.bytes > 0 {
		paid.recount(f.Size, true)
	}
	if err != nil {
		return fmt.Errorf("%s: the answer was cut off: %w", d.url, err)
	} else if f.Size > limit {
		return fmt.Errorf("%w: %s has over %d bytes; %w", ErrUnsupported, d.url, limit, ErrTooLong)
	} else if last := d.last.Load(); last != nil && last.Sum == f.Sum {
		f.untold, f.Trust = last.untold, readTwice
	}
	f.untold.Add(1)
	return nil
}

func (f *fetched) fill(text io.Reader) (err error) {
	h := sha256.New()
	f.text, f.untold = spool.NewText(), new(atomic.Int64)
	f.Size, err = io.Copy(io.MultiWriter(f.text, h), text)
	f.Sum = dataset.Hash(h.Sum(nil))
	return err
}
