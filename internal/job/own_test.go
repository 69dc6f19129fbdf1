package job

import (
	"strings"
	"testing"

	"mete/internal/dataset"
)

func TestAFileKnowsItsObjectAtThePeersOwnURL(t *testing.T) {
	query := "?" + strings.Repeat("0f", 16)
	for _, c := range []struct{ top, name, want string }{
		{"", "a", "/usual/a"},
		{"/usual/", "a", "/usual/a"},
		{"/mirror/", "sub/a", "/mirror/sub/a"},
		{"/mirror/ref.tar", "", "/mirror/ref.tar"},
		{"/mirror/" + query, "a", "/mirror/a" + query},
	} {
		f := dataset.File{Name: c.name, Object: "/usual/" + c.name}
		if got := OwnObject(&f, c.top); got != c.want {
			t.Errorf("%q below %q is %q, want %q", c.name, c.top, got, c.want)
		}
	}
}
