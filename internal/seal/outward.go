package seal

import (
	"io/fs"
	"maps"
	"slices"

	"mete/internal/dataset"
)

// Followed returns the outward links behind which the vault serves some file. served is the vault's listing, with the hidden files
// that are known so far. Only if that shows no such link is the vault asked for the files behind them.
func (f *Folder) Followed(served []dataset.File, ask Asker) ([]string, error) {
	if followed := f.leadingOut(served); len(followed) > 0 {
		return followed, nil
	}
	unknown := slices.DeleteFunc(slices.Clone(f.Outward), func(name string) bool {
		listed, _ := dataset.Find(served, name)
		return listed.Link.String() != ""
	})
	files, _ := (&Folder{root: f.root, Unread: map[string]error{}}).behind(unknown) // which leaves f alone
	served, err := ask(served, slices.Concat(slices.Collect(maps.Values(files))...))
	return f.leadingOut(served), err
}

// leadingOut returns the outward links through which the names of some plain files lead.
func (f *Folder) leadingOut(files []dataset.File) []string {
	if len(f.Outward) == 0 {
		return nil
	}
	links, found := treeOfLinks(f.links), map[string]bool{}
	for _, file := range files {
		link, ok := dataset.Find(links, dataset.Follow(links, file.Name))
		if ok && file.Mode.IsRegular() && !dataset.SafeLink(link.Name, link.Link.String()) {
			found[link.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// treeOfLinks returns a tree that has only these links, which are targets by name.
func treeOfLinks(targets map[string]string) (links []dataset.File) {
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		links = append(links, dataset.File{Name: name, Mode: fs.ModeSymlink, Link: dataset.LinkTo(targets[name])})
	}
	return links
}
