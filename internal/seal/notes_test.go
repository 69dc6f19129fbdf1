package seal

import (
	"testing"

	"mete/internal/dataset"
)

func TestALinkThatWasUploadedAsACopyLeadsToItsFile(t *testing.T) {
	t.Parallel()
	weak := func(sum string) dataset.Checksum {
		return dataset.Checksum{}.WithAlgorithm(dataset.CRC32C).WithSum(sum)
	}
	notes := Notes{Links: map[string]string{"latest": "file"}}
	for name, c := range map[string]struct {
		file, copy dataset.Checksum
		dangles    bool
	}{
		"the same weak sum": {weak("0000000a"), weak("0000000a"), false},
		"another sum":       {weak("0000000a"), weak("0000000b"), true},
		"no sums":           {dangles: true},
	} {
		listed := []dataset.File{{Name: "file", Size: 1, Version: "1", Checksum: c.file}, {Name: "latest", Size: 1, Version: "2", Checksum: c.copy}}
		amended, err := notes.Apply(listed)
		if lost := notes.dangling(listed, amended); err != nil || len(lost) > 0 != c.dangles {
			t.Errorf("with %s, %q dangle: %v", name, lost, err)
		}
	}
}
