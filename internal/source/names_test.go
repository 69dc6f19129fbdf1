package source_test

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
)

func TestOnlyAnETagThatIsNoHashAndNoTimeIsLocal(t *testing.T) {
	t.Parallel()
	for f, want := range map[dataset.File]bool{
		{Size: 10, Version: `"v1"`}:                               true,
		{Size: 10, Version: `"5f5e1000-a"`}:                       false,
		{Size: 10, Version: `"s4x2k1a"`, Dated: true}:             false, // Caddy 2.6's
		{Size: 10, Version: `"900150983cd24fb0d6963f7d28e17f72"`}: false,
	} {
		if source.VersionIsLocal(f) != want {
			t.Errorf("%s: want %t", f.Version, want)
		}
	}
}
