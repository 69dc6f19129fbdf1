package publish

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"mete/internal/background"
	"mete/internal/digest"
	"mete/internal/repo"
	"mete/internal/repo/storage"
)

const (
	// smallFile is the size below which a request for a file would cost more than its bytes, so that it goes into a bundle.
	smallFile = 128 << 10
	// bundleSize is the size at which a bundle is closed. It is then still one request.
	bundleSize = 4 << 20
	// A bundle is sparse once all releases together use under 1/sparse of it. A new release then uploads its files again,
	// so that a later forget can delete it. That bounds the room which forgotten bytes take.
	sparse = 4
	// openGaps is how many of a bundle's last gaps a file may fill.
	openGaps = 16
)

// A layout says where each file of a tree will lie.
type layout struct {
	fresh []object           // what the repository lacks
	from  map[digest.Sum]int // a file of the tree that has each content
}

// place sets the Object of each of the tree's files that has bytes. It uses what the catalog names and the store has, and makes new objects of the rest.
func (t *tree) place(catalog []object, stored map[string]storage.Object, epoch string) layout {
	for i := range t.Files {
		t.Files[i].Object = ""
	}
	l, chunk := layout{from: t.byContent()}, int64(t.cut.ChunkSize)
	t.use(slices.DeleteFunc(slices.Clone(catalog), func(o object) bool { return !has(stored, o.key) || o.isSparse() }))
	b := bundle{chunk: chunk}
	for i, f := range t.Files {
		switch m := (member{size: f.Size, sum: t.Sums[i]}); {
		case f.Size == 0 || f.Object != "" || l.from[m.sum] != i:
		case f.Size >= smallFile:
			l.fresh = append(l.fresh, object{repo.DataKey(m.sum, epoch, f.Size), f.Size, []member{m}})
		default:
			if b.add(m); b.size >= bundleSize {
				l.fresh, b = append(l.fresh, b.object(epoch)), bundle{chunk: chunk}
			}
		}
	}
	if b.size > 0 {
		l.fresh = append(l.fresh, b.object(epoch))
	}
	t.use(l.fresh)
	for i, f := range t.Files {
		if f.Size > 0 && f.Object == "" { // it has the bytes of an earlier file
			t.Files[i].Object = t.Files[l.from[t.Sums[i]]].Object
		}
	}
	return l
}

// indexContents returns the first file that has each content.
func (t *tree) indexContents() map[digest.Sum]int {
	first := make(map[digest.Sum]int, len(t.Files))
	for i := len(t.Files) - 1; i >= 0; i-- {
		if t.Files[i].Size > 0 {
			first[t.Sums[i]] = i
		}
	}
	return first
}

// use gives each such file that has no place yet one in the first object that has its bytes. It searches the objects on several cores.
func (t *tree) use(objects []object) {
	type placing struct {
		file  int
		place string
	}
	first, chunk := t.byContent(), int64(t.cut.ChunkSize)
	for found := range background.Ahead(len(objects), func(n int, found []placing) []placing {
		found = found[:0]
		for _, m := range objects[n].members {
			if i, wanted := first[m.sum]; wanted && aligned(m.offset, m.size, chunk) {
				found = append(found, placing{i, repo.Place{Key: objects[n].key, Offset: m.offset}.String()})
			}
		}
		return found
	}) {
		for _, p := range found {
			t.Files[p.file].Object = cmp.Or(t.Files[p.file].Object, p.place)
		}
	}
}

// has reports whether the store has an object, whole as far as a listing can tell.
func has(stored map[string]storage.Object, key repo.Key) bool {
	o, listed := stored[string(key)]
	return listed && o.Size == key.Size()
}

func (o object) isSparse() bool {
	var used int64
	for _, m := range o.members {
		used += m.size
	}
	return used*sparse < o.payload
}

// aligned reports whether each chunk of a file lies in one chunk of its object. The vault then bills a read as it would for the file alone.
func aligned(offset, size, chunk int64) bool { return offset%chunk == 0 || offset%chunk+size <= chunk }

// A bundle gathers small files into one object. Zeros fill the gaps that keep them aligned.
type bundle struct {
	chunk, size, payload int64
	members              []member
	gaps                 []gap
}

// A gap is unused room that ends where a chunk does.
type gap struct{ offset, size int64 }

func (b *bundle) add(m member) {
	defer func() { b.members, b.payload = append(b.members, m), b.payload+m.size }()
	for i, g := range b.gaps {
		if m.size <= g.size {
			m.offset, b.gaps[i] = g.offset, gap{g.offset + m.size, g.size - m.size}
			return
		}
	}
	if !aligned(b.size, m.size, b.chunk) {
		g := gap{b.size, b.chunk - b.size%b.chunk}
		b.gaps, b.size = append(b.gaps[max(len(b.gaps)-openGaps+1, 0):], g), b.size+g.size
	}
	m.offset, b.size = b.size, b.size+m.size
}

// object names the bundle by its members, so that it has a key before any file is read again.
func (b *bundle) object(epoch string) object {
	h := digest.NewHash()
	fmt.Fprint(h, "mete bundle\n")
	list := make([]byte, 0, len(b.members)*(8+len(digest.Sum{})))
	for _, m := range b.members {
		list = append(binary.BigEndian.AppendUint64(list, uint64(m.offset)), m.sum[:]...)
	}
	h.Write(list)
	return object{repo.DataKey(digest.Sum(h.Sum(nil)), epoch, b.size), b.payload, b.members}
}
