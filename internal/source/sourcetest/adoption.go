package sourcetest

import (
	"reflect"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
)

// A source that has adopted another's listing watches, reads and lists again as if it had made that itself.
func conformAdoption(t *testing.T, st Store) {
	for _, name := range []string{"tree/a", "tree/sub/b", "tree/sub/deep/c"} {
		st.Put(name, []byte(name))
	}
	maker, taker := MustNew(t, st.URL+"tree/", st.Options), MustNew(t, st.URL+"tree/", st.Options)
	made, err := ListToTheEnd(t, maker)
	Must(t, err)
	sharer := taker.Traits().Sharer
	if sharer == nil || !made.Portable {
		return
	}
	otherOptions := st.Options
	otherOptions.SumsWaived = !otherOptions.SumsWaived
	for _, other := range []source.Source{MustNew(t, st.URL+"tree/sub/", st.Options), MustNew(t, st.URL+"tree/", otherOptions)} {
		if other.Traits().Sharer.Scope() == sharer.Scope() {
			t.Errorf("another tree, or other options, have the same scope %s", sharer.Scope())
		}
	}
	if same, err := source.HasPage(t.Context(), taker, made.Pages[0]); !same || err != nil || maker.Traits().Sharer.Scope() != sharer.Scope() {
		t.Fatalf("the same tree seems to be another (%v)", err)
	}
	sent := made
	sent.Origin, sent.Asked, sent.LedAway = "", "", false
	taken, ok := source.Adopt(t.Context(), taker, sent)
	if !ok || !reflect.DeepEqual(taken, made) {
		t.Fatalf("%+v is adopted as %+v", made, taken)
	}
	for _, p := range taken.Pages {
		if MustPeek(t, taker, p) != p.Sum {
			t.Errorf("%+v is said to have changed", p)
		}
	}
	for _, f := range taken.Files {
		if f.Mode.IsRegular() && string(MustRead(t, taker, f, 0, f.Size)) != "tree/"+f.Name {
			t.Errorf("%s is read wrong", f.Name)
		}
	}
	st.Put("tree/sub/new", []byte("new"))
	if later := MustList(t, taker); !dataset.HasName(later, "sub/new") {
		t.Errorf("after a new file, the source lists %v", later)
	}
}
