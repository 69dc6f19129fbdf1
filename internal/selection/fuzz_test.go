package selection

import (
	"slices"
	"testing"

	"mete/internal/dataset"
)

// A folder that is not wanted is never listed, so a selected file below it would be left out in silence.
func FuzzGlobs(f *testing.F) {
	for _, glob := range []string{"/a/**", "*.txt", "/{a,b/c}/?", "/a[!x]b/c", `/\a/{{.*}}`, "./a/", "a/**", "/[a-z]*/b/*", "**"} {
		f.Add(glob, "a/b/c")
		f.Add(glob, "é/b.txt")
	}
	f.Fuzz(func(t *testing.T, glob, name string) {
		included, err := New([]string{glob}, nil, nil)
		if err != nil || !dataset.ValidName(name) {
			return
		}
		excluded, _ := New(nil, []string{glob}, nil)
		for _, s := range []*Selection{included, excluded} {
			for i := range name {
				if name[i] == '/' && s.Has(name) && !s.Wants(name[:i+1]) {
					t.Fatalf("%q selects %q, but not its folder %q; as --include: %t", glob, name, name[:i+1], s == included)
				}
			}
		}
	})
}

func FuzzNames(f *testing.F) {
	f.Add("# files\r\n/a/b\n./c//d \n; e\rf/../g")
	f.Fuzz(func(t *testing.T, text string) {
		names, err := ParseNames(text)
		if err == nil && (len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !dataset.ValidName(name) })) {
			t.Fatalf("accepted %q", names)
		}
	})
}
