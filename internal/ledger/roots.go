package ledger

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/merkle"
	"mete/internal/wire"
)

// RootsPerPage is part of the protocol, since it shapes the hash that farewells endorse.
const RootsPerPage = 512

// Paging cuts the list of a job's roots into pages. Its value is the number of pieces.
type Paging int

// Pages is how many pages there are. The last may be short.
func (p Paging) Pages() int { return (int(p) + RootsPerPage - 1) / RootsPerPage }

// Range returns the pieces whose roots are on a page.
func (p Paging) Range(page int) (from, to int) {
	return page * RootsPerPage, min((page+1)*RootsPerPage, int(p))
}

// Verify reports whether m is a whole page of the list with the given contents.
func (p Paging) Verify(contents dataset.Hash, m *wire.Roots) bool {
	from, to := p.Range(m.Page)
	return len(m.Roots) == to-from && merkle.Verify(contents, pageLeaf(m.Page, m.Roots), m.Page, p.Pages(), m.Proof)
}

// A RootList is a root for every piece, with a hash tree over its pages.
type RootList struct {
	Paging
	roots    []dataset.Hash
	leaves   []dataset.Hash   // by page
	proofs   [][]dataset.Hash // by page, once it has been asked for
	contents dataset.Hash
}

// NewRootList hashes the roots. It keeps them, so they must not change.
func NewRootList(roots []dataset.Hash) *RootList {
	l := &RootList{Paging: Paging(len(roots)), roots: roots}
	for page := range l.Pages() {
		from, to := l.Range(page)
		l.leaves = append(l.leaves, pageLeaf(page, roots[from:to]))
	}
	l.proofs, l.contents = make([][]dataset.Hash, l.Pages()), merkle.RootOf(l.leaves)
	return l
}

// Contents is the hash of the whole list, which a farewell endorses.
func (l *RootList) Contents() dataset.Hash { return l.contents }

// Page returns a copy of one page, with its proof.
func (l *RootList) Page(page int) *wire.Roots {
	if l.proofs[page] == nil {
		l.proofs[page] = merkle.Prove(l.leaves, page)
	}
	from, to := l.Range(page)
	return &wire.Roots{Page: page, Roots: slices.Clone(l.roots[from:to]), Proof: slices.Clone(l.proofs[page])}
}

func pageLeaf(page int, roots []dataset.Hash) dataset.Hash {
	body := make([]byte, 0, len(roots)*len(dataset.Hash{}))
	for _, root := range roots {
		body = append(body, root[:]...)
	}
	return merkle.Leaf(int64(page), body)
}
