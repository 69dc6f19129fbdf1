package backend

import (
	"crypto/sha256"
	"fmt"

	"mete/internal/dataset"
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
		p.Sum = SumOf(f)
	}
	return p
}

// SumOf hashes values that have no pointers.
func SumOf(values ...any) dataset.Hash { return sha256.Sum256(fmt.Appendf(nil, "%#v", values)) }
