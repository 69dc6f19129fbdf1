package store

import (
	"strings"
	"testing"

	"mete/internal/dataset"
)

// FuzzOldReceipt looks for panics. The caller has checked the length.
func FuzzOldReceipt(f *testing.F) {
	for _, format := range []string{"", "receipt 2\n", "receipt 3\n"} {
		f.Add(format + strings.Repeat(strings.Repeat("\x01", 64)+"a/b\x00link\x00", 2))
	}
	f.Fuzz(func(t *testing.T, body string) {
		if r := newReceipt(dataset.Hash{}); len(body) >= 8 && r.importOld([]byte(body)) == nil {
			for name := range r.entries.All() {
				if _, ok := r.entries.Get(name); !ok {
					t.Fatalf("%q is listed, but cannot be found", name)
				}
			}
		}
	})
}
