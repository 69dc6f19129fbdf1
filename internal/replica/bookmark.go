package replica

// Bookmarks say where some replicas are, and take none of their memory.
type Bookmarks []bookmark

type bookmark struct{ out, publishedAt string }

// Bookmark returns the places of replicas.
func Bookmark(replicas []*Replica) (marks Bookmarks) {
	for _, r := range replicas {
		mark := bookmark{out: r.out}
		if r.Published() && r.root != r.out {
			mark.publishedAt = r.root
		}
		marks = append(marks, mark)
	}
	return marks
}

// Open returns those of the replicas whose records can still be read.
func (marks Bookmarks) Open() (replicas []*Replica) {
	for _, mark := range marks {
		if r, err := load(mark.out, mark.publishedAt); err == nil {
			replicas = append(replicas, r)
		}
	}
	return replicas
}
