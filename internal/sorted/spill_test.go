package sorted

import (
	"fmt"
	"testing"
)

func TestACacheSpillsAndNeverGivesAWrongValue(t *testing.T) {
	t.Parallel()
	const count = 4000
	value := func(i int) string { return fmt.Sprintf("%-1000d", i) }
	for _, folder := range []string{t.TempDir(), "/no such folder"} {
		m := NewCache(func(c *Coder, v, _ *string) { c.Text(v, "") }, folder)
		for i := range count {
			m.Set(fmt.Sprintf("%05d", i), "")
		}
		next := 0
		for page := range m.Pages() {
			Rewrite(m, page, func(string, string) string { next++; return value(next - 1) })
		}
		found := func() (n int) {
			for name, v := range m.All() {
				var i int
				if fmt.Sscanf(name, "%d", &i); v != value(i) {
					t.Fatalf("%s has %.10q", name, v)
				}
				n++
			}
			return n
		}
		if last, _ := m.Get("03999"); found() != count || last != value(3999) {
			t.Fatalf("in %s, %d entries of %d are left, and the last has %.10q", folder, found(), count, last)
		}
		if f, err := m.spill.file(); err == nil {
			f.WriteAt([]byte("rot"), 1<<20)
			if n := found(); n == count || n < count-pageEntries {
				t.Errorf("%d entries of %d are left after damage to one page", n, count)
			}
		} else if folder != "/no such folder" {
			t.Error(err)
		}
	}
}
