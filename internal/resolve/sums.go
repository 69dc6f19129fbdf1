package resolve

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source"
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
			return fmt.Errorf("the checksum given for %q is not the one that the vault reports (%s); it may belong to another version", f.Name, f.Checksum.Sum())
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

// A publisher's list names files from the top of the release, which may lie above the vault's URL.

// tails returns each ending of a path that starts a name, the longest first: "a/b/" gives "a/b/" and "b/".
func tails(where string) (all []string) {
	for where = strings.TrimLeft(where, "/"); where != ""; _, where, _ = strings.Cut(where, "/") {
		all = append(all, where)
	}
	return all
}

// lineFor returns the name under which a list has the single file at a path, or "". Failing the file's own name
// and the endings of its path, any path to that name will do if there is only one. A wrong choice fails the hash.
func lineFor(sums map[string]dataset.Checksum, where string) (found string) {
	_, file := path.Split(where)
	if file == "" {
		return ""
	}
	for _, name := range append([]string{file}, tails(where)...) {
		if sums[name].Known() {
			return name
		}
	}
	for name := range sums {
		if path.Base(name) != file {
			continue
		} else if found != "" {
			return ""
		}
		found = name
	}
	return found
}

// forTree returns the checksums by their names in a tree. They are cut down to one of the list's folders
// if the vault's URL ends in that folder, the tree has no subfolder of that name, and it has some file of that folder.
func (m *Manifests) forTree(sums map[string]dataset.Checksum, tree []dataset.File) map[string]dataset.Checksum {
	if !m.hasChecksums() || fileIn(m.Vault) != "" {
		return sums
	}
	for _, folder := range tails(source.PathIn(m.Vault)) {
		if hasFolder(tree, path.Clean(folder)) {
			continue
		}
		below, fits := map[string]dataset.Checksum{}, false
		for name, sum := range sums {
			if name, ok := strings.CutPrefix(name, folder); ok {
				_, listed := dataset.Find(tree, name)
				// A file that the list also has by its name in the tree shows nothing: the subfolder may be yet to come.
				below[name], fits = sum, fits || listed && sums[name] != sum
			}
		}
		if fits {
			return below
		}
	}
	return sums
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
