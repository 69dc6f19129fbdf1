package sorted

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

type value struct {
	n    int64
	id   uint64
	text string
	hash [4]byte
	flag bool
}

func format(c *Coder, v, before *value) {
	Number(c, &v.n, before.n)
	Number(c, &v.id, before.id)
	c.Text(&v.text, before.text)
	c.Hash(v.hash[:], before.hash[:])
	c.Flag(&v.flag)
}

func randomValue(r *rand.Rand) value {
	return value{int64(r.Uint64()), r.Uint64(), "abcdef"[r.IntN(2) : 2+r.IntN(4)], [4]byte{byte(r.IntN(2))}, r.IntN(2) == 0}
}

func sameAs(t *testing.T, m *Map[value], want map[string]value) {
	t.Helper()
	var names []string
	find := m.Finder()
	for name, v := range m.All() {
		if got, ok := find(name); got != v || !ok {
			t.Fatalf("a finder has %v for %q, want %v", got, name, v)
		} else if _, ok := find(name + "!"); ok {
			t.Fatalf("a finder has a name after %q that was never set", name)
		}
		if got, _ := m.Get(name); v != want[name] || got != v {
			t.Fatalf("%q is listed with %v and found with %v, want %v", name, v, got, want[name])
		}
		names = append(names, name)
	}
	if !slices.Equal(names, slices.Sorted(maps.Keys(want))) || m.Empty() != (len(want) == 0) {
		t.Fatalf("it lists %d names, want %d in order", len(names), len(want))
	}
}

func TestAMapAndItsCopyMatchABuiltInOne(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1, pageEntries + 1, 2 * openPages * pageEntries} {
		r, m, want := rand.New(rand.NewPCG(1, 2)), NewMap(format), map[string]value{}
		for range size {
			name, v := fmt.Sprint("x", r.IntN(size))[r.IntN(3):], randomValue(r)
			was, had := want[name]
			if got, ok := m.Get(name); got != was || ok != had {
				t.Fatalf("%q has %v, want %v", name, got, was)
			}
			m.Set(name, v)
			want[name] = v
		}
		sameAs(t, m, want)
		copied := NewMap(format)
		for n := range m.Pages() {
			copied.AppendPage(m.EncodedPage(n))
		}
		sameAs(t, copied, want)
	}
}

func TestGoroutinesFillOneMapCompactly(t *testing.T) {
	t.Parallel()
	const workers, each = 8, 3000
	entry := func(i int) (string, value) {
		return fmt.Sprintf("lib/python3/site-packages/package%04d/module%d.py", i/10, i), value{n: int64(i)}
	}
	m, want := NewMap(format), map[string]value{}
	var group sync.WaitGroup
	for w := range workers {
		group.Go(func() {
			for i := range each {
				m.Set(entry(w*each + i))
			}
		})
	}
	group.Wait()
	for i := range workers * each {
		name, v := entry(i)
		want[name] = v
	}
	sameAs(t, m, want)
	size := 0
	for n := range m.Pages() {
		size += len(m.EncodedPage(n))
	}
	if size > 20*len(want) {
		t.Errorf("an entry takes %d bytes", size/len(want))
	}
}

func FuzzAnyPageCanBeRead(f *testing.F) {
	f.Add([]byte("\x7f\x7f\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, page []byte) {
		m := NewMap(format)
		if m.AppendPage(page); len(maps.Collect(m.Page(0))) > len(page) {
			t.Error("there are more entries than bytes")
		}
	})
}
