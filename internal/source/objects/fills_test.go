package objects

import (
	"strings"
	"testing"

	"mete/internal/dataset"
)

func TestAnExcludedKeyChangesAPageOnlyIfItsFolderIsOtherwiseEmpty(t *testing.T) {
	t.Parallel()
	sum := func(names ...string) dataset.Hash {
		r := Range{wanted: func(name string) bool { return !strings.HasSuffix(name, ".tmp") }}
		for _, name := range names {
			r.Take(Key{Name: name})
		}
		page, err := OnePage(r.keys)
		if err != nil {
			t.Fatal(err)
		}
		return page.Sum
	}
	if sum("d/", "d/.tmp", "d/data") != sum("d/", "d/data") {
		t.Error("a scratch file beside a selected one passes for a change")
	}
	if sum("d/", "d/.tmp") == sum("d/") {
		t.Error("a folder that has become empty does not")
	}
}
