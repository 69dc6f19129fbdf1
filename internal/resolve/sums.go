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
	"mete/internal/source/backend"
)

// throughLinks gives each checksum to the file that its name leads to, as sha256sum follows links. It may return sums itself.
func throughLinks(files dataset.List, sums map[string]dataset.Checksum) (map[string]dataset.Checksum, error) {
	followed, linked := splitLinked(sums, dataset.ViaLink(files))
	for _, name := range slices.Sorted(maps.Keys(linked)) {
		target := dataset.Follow(files, name)
		if f, _ := dataset.Find(files, target); f.Link.String() != "" && !dataset.SafeLink(f.Name, f.Link.String()) {
			continue // what that leads to is no part of the copy
		}
		both, agree := followed[target].And(linked[name])
		if !agree {
			return nil, fmt.Errorf("%q is %q by a link, but --checksums gives them different checksums", name, target)
		}
		followed[target] = both
	}
	return followed, nil
}

// splitLinked sets apart the checksums whose names are links, or lie behind one. If there are none, direct is sums itself.
func splitLinked(sums map[string]dataset.Checksum, viaLink func(name string) bool) (direct, linked map[string]dataset.Checksum) {
	direct, linked = sums, map[string]dataset.Checksum{}
	for name, sum := range sums {
		if viaLink(name) {
			linked[name] = sum
		}
	}
	if len(linked) > 0 {
		direct = maps.Clone(sums)
		maps.DeleteFunc(direct, func(name string, _ dataset.Checksum) bool { _, ok := linked[name]; return ok })
	}
	return direct, linked
}

// addChecksums holds each file to the hashes that the user gave, as well as the vault's.
func (l *Listing) addChecksums(sums map[string]dataset.Checksum) (err error) {
	if len(sums) == 0 {
		return nil
	}
	used := 0
	l.Files = l.Files.Edit(func(_ int, f *dataset.File) {
		given, ok := sums[f.Name]
		if !ok || err != nil {
			return
		}
		used++
		if both, agree := f.Checksum.And(given); agree {
			f.Checksum = both
		} else {
			err = fmt.Errorf("the checksum given for %q is not the one that the vault reports (%s); it may belong to another version", f.Name, f.Checksum.Sum())
		}
	})
	if used == 0 {
		return errors.New("none of the checksums given is for a file of this dataset; --sha256 is for a single file, and names in --checksums are relative to the URL")
	}
	return err
}

// forgetChecksums frees the operator's checksums, which are in Files by now.
func (l *Listing) forgetChecksums() {
	if len(l.checksums) > 0 {
		var set backend.SetSum
		for name, sum := range l.checksums {
			set.Add((&sumLine{name, sum}).fields)
		}
		l.checksums, l.sumsName = nil, set.Sum()
	}
}

// sumsGiven reports whether the operator has given any checksums.
func (l *Listing) sumsGiven() bool { return l.sumsName != dataset.Hash{} }

// HasOtherChecksums reports whether the operator's checksums have changed since an earlier listing, in a way that bears on its files.
func (l Listing) HasOtherChecksums(earlier Listing) bool {
	return l.sumsName != earlier.sumsName &&
		!l.Files.EqualFunc(earlier.Files, func(a, b dataset.File) bool { return a.Checksum == b.Checksum })
}

// A publisher's list names files from the top of the release, which may lie above the vault's URL.

// tails returns each ending of a path that starts a name, the longest first: "a/b/" gives "a/b/" and "b/".
func tails(where string) (all []string) {
	for where = strings.TrimLeft(where, "/"); where != ""; _, where, _ = strings.Cut(where, "/") {
		all = append(all, where)
	}
	return all
}

// lineFor returns the name under which a list has the single file at a path, or "". That is its path from the list's own folder,
// if the list lies above it in the vault. Failing that it is the longest ending of its path, or else the only path to its name.
// A wrong choice fails the hash.
func lineFor(sums map[string]dataset.Checksum, where, list string) (found string) {
	_, file := path.Split(where)
	if file == "" {
		return ""
	}
	names := tails(where)
	if folder, _ := path.Split(list); folder != "" && strings.HasPrefix(where, folder) {
		names = slices.Insert(names, 0, where[len(folder):])
	}
	for _, name := range names {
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
func (m *Manifests) forTree(sums map[string]dataset.Checksum, tree dataset.List) map[string]dataset.Checksum {
	if !m.hasChecksums() || m.ChecksumsAreWhole || fileIn(m.Vault) != "" { // a whole list has made the tree, so its names are the tree's
		return sums
	}
	for _, folder := range tails(source.PathIn(m.Vault)) {
		if dataset.HasName(tree, path.Clean(folder)) {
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

// jobFiles returns the files of the listing's job, without any sums that the operator has waived. The seal's table follows, if
// withTable is set.
func (l *Listing) jobFiles(t Terms, withTable bool) dataset.List {
	files := l.Files
	if withTable {
		files = files.With(l.table(t))
	}
	waived := func(f dataset.File) bool { return f.Checksum.Known() && !f.Checksum.Trusted() }
	if t.SkipWeakChecksums && files.ContainsFunc(waived) {
		files = files.Changed(func(_ int, f *dataset.File) {
			if waived(*f) {
				f.Checksum = dataset.Checksum{}
			}
		})
	}
	return files
}

func (l *Listing) table(t Terms) dataset.File {
	if t.Manifests.HasSeal() { // peers may have it from different places
		return l.Seal.PlacelessTable()
	}
	return l.Seal.Table
}
