package source

import (
	"context"
	"fmt"
	"io"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// This file lets the caller of a Document count its downloads, bound them, and keep the last one across restarts.

// A Download describes the bytes that a Document holds.
type Download struct {
	Edition backend.Edition
	Size    int64
	Sum     dataset.Hash // SHA-256
	Trust   Trust
	// Tab is the stamp under which it went on the Tab. It vouches for nothing.
	Tab dataset.Hash
}

// A Trust says whether a download may have been damaged on its way. Its edition speaks only for the bytes in the vault.
type Trust int

const (
	readOnce  Trust = iota
	suspect         // something has failed since, so it is to be downloaded again
	readTwice       // with the same bytes
)

// Suspect has the document downloaded again, unless two downloads have agreed. It returns the last download if that is news.
func (d *Document) Suspect() (last Download, text func() io.ReadCloser) {
	if was := d.last.Load(); was != nil && was.Trust == readOnce {
		now := *was
		if now.Trust, now.began = suspect, (time.Time{}); d.last.CompareAndSwap(was, &now) {
			return now.Download, now.text.Open
		}
	}
	return last, nil
}

// Confirmed opens the last download if two in a row have agreed, and otherwise returns nil.
func (d *Document) Confirmed() io.ReadCloser {
	if last := d.last.Load(); last != nil && last.Trust == readTwice {
		return last.text.Open()
	}
	return nil
}

// Place names the document's file, without credentials.
func (d *Document) Place() string { return d.source.Traits().Address + " " + d.url }

// Tally returns the last download, and how often those bytes have been downloaded since the last call. text is nil if there has been none.
func (d *Document) Tally() (last Download, text func() io.ReadCloser, times int64) {
	f := d.last.Load()
	if f == nil {
		return last, nil, 0
	}
	return f.Download, f.text.Open, f.untold.Swap(0)
}

// IsEmpty reports whether the document holds no download.
func (d *Document) IsEmpty() bool { return d.last.Load() == nil }

// Recall gives an empty document the download of an earlier run, unless its text is damaged. That is then as after Forget.
func (d *Document) Recall(was Download, text io.Reader) {
	f := fetched{Download: Download{Edition: was.Edition, Trust: was.Trust, Tab: was.Tab}}
	if was.Trust == readOnce && was.Edition.Size < 0 { // an answer with no length may have been cut
		f.Trust = suspect
	}
	if err := f.fill(io.LimitReader(text, was.Size)); err == nil && f.Sum == was.Sum {
		d.last.CompareAndSwap(nil, &f)
	}
}

// A Tab counts a Document's downloads durably, before they are asked for. A stamp names the document's version, and is zero if that is not known.
type Tab interface {
	// Recount changes the bytes that one download counts for. complete says that it has ended, and that Tally will report it.
	Recount(stamp dataset.Hash, was, is int64, complete bool)
	// Owed returns the bytes that are on the tab.
	Owed(stamp dataset.Hash) int64
}

// UseTab gives the document a tab, unless it has one. It returns the tab that is in use.
func (d *Document) UseTab(t Tab) Tab {
	d.tab.CompareAndSwap(nil, &t)
	return *d.tab.Load()
}

// A charge is what one download has put on a tab, which may be nil.
type charge struct {
	tab   *Tab
	stamp dataset.Hash
	bytes int64
}

func (c *charge) recount(bytes int64, complete bool) {
	if c.tab != nil && (bytes > 0 || c.bytes > 0) {
		(*c.tab).Recount(c.stamp, c.bytes, bytes, complete)
		c.bytes = bytes
	}
}

// atLeast counts one chunk for a size that is not known.
func (c *charge) atLeast(bytes int64) { c.recount(max(c.bytes, bytes, 1), false) }

// failed takes the charge back if the request has cost nothing.
func (c *charge) failed(err error) {
	if backend.Unbilled(err) {
		c.recount(0, false)
	}
}

// A Budget bounds the downloads of documents.
type Budget struct {
	// Most is the size of the largest that Open may download, or 0 for any.
	Most int64
	// Again, if not nil, reports whether a second download of so many bytes would count, and whether it cannot be paid for.
	// A document that shows only the same time and size is then refused.
	Again func(bytes int64) (counts, spent bool)
}

type budgetKey struct{}

// WithBudget holds the documents that are read under ctx to a budget.
func WithBudget(ctx context.Context, b Budget) context.Context {
	return context.WithValue(ctx, budgetKey{}, b)
}

// checkSize refuses a document that is over the budget, before any of it is billed. It returns the size, or 0 if it has not learnt that. GET then decides.
func (d *Document) checkSize(ctx context.Context, stamp dataset.Hash) (int64, error) {
	budget, _ := ctx.Value(budgetKey{}).(Budget)
	if budget.Most == 0 {
		return 0, nil
	}
	f, _ := FollowUp(ctx, func() (dataset.File, error) { return d.source.Stat(ctx, d.name) }) // the size may come with an error about the version
	// The last download may still stand, and then costs nothing. It does not if another version's has been begun.
	last, owed := d.last.Load(), d.owed(stamp)
	if mayStand := last != nil && last.Size == f.Size && (owed == 0 || last.Tab == stamp); !mayStand && f.Size > 0 && owed+f.Size > budget.Most {
		return 0, overBudget(d.url, f.Size)
	}
	return max(f.Size, 0), nil
}

func (d *Document) owed(stamp dataset.Hash) int64 {
	if tab := d.tab.Load(); tab != nil {
		return (*tab).Owed(stamp)
	}
	return 0
}

func overBudget(name string, size int64) error {
	return fmt.Errorf("%s has %d bytes, which would take this peer past its limit on reads; %w", name, size, ErrCeiling)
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
	case last.Edition.Proves:
		return Upkeep{Bytes: last.Size}
	case !last.Edition.Same(last.Edition): // the server gives no version, so every check is a download
		return Upkeep{last.Size, time.Nanosecond}
	default:
		return Upkeep{last.Size, d.life}
	}
}
