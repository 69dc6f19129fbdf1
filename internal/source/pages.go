package source

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"mete/internal/dataset"
	"mete/internal/seal"
)

// A Page is as much of a listing as one request can check. Whatever changes a
// listing changes one of its pages.
type Page struct {
	Kind PageKind
	// Name is that of a file or a folder. Keys are those after Name, up to Last; "" is no bound.
	Name, Last string
	Entries    int
	// Sum is a hash of what the vault said. It is zero if the vault has no such thing.
	Sum dataset.Hash
}

// A PageKind says which request checks a page.
type PageKind int

const (
	KeysPage   PageKind = iota // a LIST on S3
	FolderPage                 // a GET of a web server's folder
	FilePage                   // a HEAD, for a file of which the listing says too little
	// These two are HEADs that also heed the time of writing, as an empty marker keeps its ETag.
	MarkerPage
	SealPage
)

// PageKeys is a little under the 1,000 that S3 gives for one request, so that a
// page can grow and still take only one.
const PageKeys = 950

// PageOf returns the page for what Stat said of a file.
func PageOf(f dataset.File) Page {
	p := Page{Kind: FilePage, Name: f.Name, Entries: 1}
	if f.Version != "" {
		p.Sum = sumOf(f)
	}
	return p
}

func sumOf(values ...any) dataset.Hash { return sha256.Sum256(fmt.Appendf(nil, "%#v", values)) }

// peekFile checks a page of any kind that takes a HEAD. stamp describes a file and when it was written.
func peekFile(ctx context.Context, s Source, p Page, stamp func(context.Context, dataset.File) (dataset.Hash, error)) (sum dataset.Hash, err error) {
	switch p.Kind {
	case SealPage:
		if sum, err = stamp(ctx, dataset.File{Name: seal.TreeName, Seal: true}); Fatal(err) {
			err = nil // vaults have many ways to say no
		}
	case MarkerPage:
		if sum, err = stamp(ctx, dataset.File{Name: p.Name}); errors.Is(err, ErrNotFound) {
			err = nil
		}
	default:
		var f dataset.File
		if f, err = s.Stat(ctx, p.Name); err == nil {
			sum = PageOf(f).Sum
		}
	}
	return sum, err
}
