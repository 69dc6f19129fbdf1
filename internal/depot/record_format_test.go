package depot

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"mete/internal/dataset"
)

func TestARecordSharesAListOnlyIfThatIsEqual(t *testing.T) {
	reread := func(files []dataset.File) []dataset.File {
		var pages encodedFiles
		for n := range filePages(dataset.ListOf(files)).Pages() {
			pages.AppendPage(filePages(dataset.ListOf(files)).EncodedPage(n))
		}
		got, err := pages.decode(dataset.QuickSum(files))
		if err != nil || !slices.Equal(got.Slice(), files) {
			t.Fatalf("the record gave another list: %v", err)
		}
		if _, err := pages.decode(dataset.QuickSum(dataset.List{})); err == nil {
			t.Error("pages were accepted under another record's header")
		}
		return got.Slice()
	}
	tonight := make([]dataset.File, 5*filesPerPage+1)
	for i := range tonight {
		tonight[i] = dataset.File{Name: fmt.Sprintf("%05d", i), Version: fmt.Sprint(i)}
	}
	layout := &dataset.Layout{Files: dataset.ListOf(tonight)}
	defer runtime.KeepAlive(layout)
	dataset.Share(layout)
	earlier := slices.Clone(tonight)
	earlier[filesPerPage].ModTime++
	reread(earlier)
	if same := reread(slices.Clone(tonight)); &same[0] != &tonight[0] {
		t.Error("an equal list has memory of its own")
	}
}
