package chmodwatch

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
)

func TestAChangeIsSeenUnaskedAndOutlastsItsFile(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	top := t.TempDir()
	file := filepath.Join(top, "in", "f")
	must(os.Mkdir(filepath.Dir(file), 0o755))
	must(os.WriteFile(file, nil, 0o644))
	w := New(top)
	defer w.Close()
	must(w.Cover(slices.Values([]string{"", "in", "gone"})))
	must(os.Chmod(file, 0o600))
	for seen := false; !seen; runtime.Gosched() {
		mu.Lock()
		_, seen = w.glimpses["in/f"]
		mu.Unlock()
	}
	must(os.Remove(file))
	news := w.News()
	if g := w.Glimpses()["in/f"]; !news.Any || news.Partial || g.Access.Perm != 0o600 {
		t.Errorf("%+v, %+v", news, g)
	}
	must(os.Chmod(top, 0o710))
	w.Forget(news)
	if left := w.Glimpses(); !w.News().Any || len(left) != 1 || left[""].Access.Perm != 0o710 {
		t.Errorf("what came after the news is %+v", left)
	}
}
