package sourcetest

import (
	"fmt"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// Any change shows in the first page on which the listings differ, and a source that
// remembers the last listing says the same as a new one.
func conformPages(t *testing.T, st Store) {
	name := func(n int) string { return fmt.Sprintf("tree/%d/%04d", n/500, n) }
	for n := range 2 * source.PageKeys {
		if !st.Bare || (n+1)%50 == 0 {
			st.Put(name(n), []byte("a"))
		}
	}
	src := MustNew(t, st.URL+"tree/", st.Options)
	was, err := src.List(t.Context())
	Must(t, err)
	for what, change := range map[string]func(){
		"a new version":     func() { st.Put(name(1200), []byte("b")) },
		"a new first":       func() { st.Put("tree/!", nil) },
		"a new last":        func() { st.Put("tree/z", nil) },
		"between two pages": func() { st.Put(name(source.PageKeys-1)+"a", nil) },
		"the end of a page": func() { st.Remove(name(source.PageKeys - 1)) },
		"a new folder":      func() { st.Put("tree/1/deep/er/x", nil) },
		"more than a page has": func() {
			for n := range 60 {
				st.Put(fmt.Sprint("tree/0/more", n), nil)
			}
		},
	} {
		for _, p := range was.Pages {
			if MustPeek(t, src, p) != p.Sum {
				t.Fatalf("before %s, %+v is said to have changed", what, p)
			}
		}
		change()
		is, err := src.List(t.Context())
		Must(t, err)
		fresh, err := MustNew(t, st.URL+"tree/", st.Options).List(t.Context())
		if Must(t, err); !slices.Equal(is.Files, fresh.Files) || !slices.Equal(is.Pages, fresh.Pages) {
			t.Fatalf("after %s, a new source lists something else", what)
		}
		first := 0
		for first < len(was.Pages) && was.Pages[first] == is.Pages[first] {
			first++
		}
		if first == len(was.Pages) || MustPeek(t, src, was.Pages[first]) == was.Pages[first].Sum {
			t.Fatalf("%s does not show in page %d of %d", what, first, len(was.Pages))
		}
		was = is
	}
}

func conformSigns(t *testing.T, st Store) {
	st.Put("tree/a", []byte("a"))
	src := MustNew(t, st.URL+"tree/", st.Options)
	for name, p := range map[string]source.Page{"READY": {Kind: source.MarkerPage, Name: "READY"}, ".mete.seal": {Kind: source.SealPage}} {
		absent := MustPeek(t, src, p)
		st.Put("tree/"+name, nil)
		if present := MustPeek(t, src, p); absent != (dataset.Hash{}) || present == absent || present != MustPeek(t, src, p) {
			t.Errorf("%s: %x, then %x", name, absent, present)
		}
	}
}

// What is not selected may change at any time. Two listings must agree all the same, and so must a Peek.
func conformSelection(t *testing.T, st Store) {
	st.Put("tree/a", []byte("a"))
	ctx := backend.WithWanted(t.Context(), func(name string) bool { return name == "a" })
	src := MustNew(t, st.URL+"tree/", st.Options)
	var was []source.Page
	for size := range 2 {
		st.Put("tree/b.tmp", RandomBytes(1+size))
		st.Put(fmt.Sprint("tree/logs/", size), []byte("log"))
		for _, p := range was {
			if MustPeek(t, src, p) != p.Sum {
				t.Errorf("%+v is said to have changed", p)
			}
		}
		l, err := src.List(ctx)
		if Must(t, err); was != nil && !slices.EqualFunc(was, l.Pages, func(a, b source.Page) bool { return a.Sum == b.Sum }) {
			t.Errorf("the pages were %+v, and are %+v", was, l.Pages)
		}
		was = l.Pages
	}
	st.Put("tree/a", []byte("ab"))
	if !slices.ContainsFunc(was, func(p source.Page) bool { return MustPeek(t, src, p) != p.Sum }) {
		t.Error("no page shows the change of a selected file")
	}
}
