package backend

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/spool"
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

// NewPageList returns a list for the pages of a walk, which may have no end.
func NewPageList() *spool.List[Page] {
	return spool.New(func(p *Page, c *spool.Coder) {
		kind, entries, sum := int64(p.Kind), int64(p.Entries), string(p.Sum[:])
		c.Text(&p.Name, &p.Last, &sum)
		c.Int(&kind)
		c.Int(&entries)
		p.Kind, p.Entries = PageKind(kind), int(entries)
		copy(p.Sum[:], sum)
	})
}

// SortedPages returns a walk's pages by name, so that a folder comes before those in it.
func SortedPages(list *spool.List[Page]) ([]Page, error) {
	pages := make([]Page, 0, list.Len())
	err := list.Each(func(p Page) error { pages = append(pages, p); return nil })
	slices.SortFunc(pages, func(a, b Page) int { return strings.Compare(a.Name, b.Name) })
	return pages, err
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
	ModePage // the permissions of a folder, where a manifest spares the listing
)

// PageKeys is a little under the 1,000 that S3 gives for one request, so that a
// page can grow and still take only one.
const PageKeys = 950

// PageOf returns the page for what Stat said of a file.
func PageOf(f dataset.File) Page {
	p := Page{Kind: FilePage, Name: f.Name, Entries: 1}
	if !f.Rewritable {
		f.ModTime = 0 // servers that answer for one name may differ in it
	}
	if f.Version != "" {
		p.Sum = SumOf(f)
	}
	return p
}

// SumOf hashes values that have no pointers.
func SumOf(values ...any) dataset.Hash { return sha256.Sum256(fmt.Appendf(nil, "%#v", values)) }
