package resolve

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"mete/internal/dataset"
)

// addChecksums holds each file to the hashes that the user gave, as well as the vault's.
func addChecksums(files []dataset.File, sums map[string]dataset.Checksum) error {
	used := 0
	for i := range files {
		f := &files[i]
		given, ok := sums[f.Name]
		if !ok {
			continue
		}
		used++
		both, agree := f.Checksum.And(given)
		if !agree {
			return fmt.Errorf("the checksum given for %q is not the one that the vault reports (%s); it may belong to another version", f.Name, f.Checksum.Sum)
		}
		f.Checksum = both
	}
	if used == 0 && len(sums) > 0 {
		return errors.New("none of the checksums given is for a file of this dataset; --sha256 is for a single file, and names in --checksums are relative to the URL")
	}
	return nil
}

// HasOtherChecksums reports whether the operator's checksums have changed since an earlier listing, in a way that bears on its files.
func (l Listing) HasOtherChecksums(earlier Listing) bool {
	return !maps.Equal(l.checksums, earlier.checksums) &&
		!slices.EqualFunc(l.Files, earlier.Files, func(a, b dataset.File) bool { return a.Checksum == b.Checksum })
}

// filesToCheck returns a copy of files, without any sums that the operator has waived.
func filesToCheck(files []dataset.File, t Terms) []dataset.File {
	files = slices.Clone(files)
	for i, f := range files {
		if t.SkipWeakChecksums && !f.Checksum.Trusted() {
			files[i].Checksum = dataset.Checksum{}
		}
	}
	return files
}
