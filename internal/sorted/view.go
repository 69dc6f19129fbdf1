package sorted

// A View has the pages that a Map of some entries would have. It encodes each when it is asked for, and so takes no memory.
type View[V any] struct {
	Format Format[V]
	Places int
	// At returns the entry at a place, if there is one. Entries are in order of name.
	At func(place int) (Entry[V], bool)
}

// Pages is the number of pages, of which any may be empty.
func (v View[V]) Pages() int { return v.Places/(pageEntries/2) + 1 }

// EncodedPage returns a page as Map.AppendPage takes it.
func (v View[V]) EncodedPage(n int) []byte {
	const size = pageEntries / 2
	entries := make([]Entry[V], 0, size)
	for place := n * size; place < min((n+1)*size, v.Places); place++ {
		if e, ok := v.At(place); ok {
			entries = append(entries, e)
		}
	}
	return v.Format.encode(entries, nil).bytes
}
