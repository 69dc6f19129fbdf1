package dataset

import "testing"

func TestAFileThatWasStoredWithALoginIsTheSameWithout(t *testing.T) {
	t.Parallel()
	for object, want := range map[string]bool{"https://u:p@ss@h/a@b": true, "https://u@other/a@b": false, "https://h/c@b": false} {
		if got := (File{Object: object}).Same(File{Object: "https://h/a@b"}); got != want {
			t.Errorf("%s: got %v", object, got)
		}
	}
}
