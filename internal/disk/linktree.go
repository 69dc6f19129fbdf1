package disk

import (
	"cmp"
	"path/filepath"
)

// LinkTree durably gives a file, or all that is in a folder, a second name, unless that is taken.
// It follows no symbolic link, and may be repeated after a crash.
func LinkTree(fsys FS, from, to string) error {
	return cmp.Or(linkTree(fsys, from, to), fsys.SyncDir(filepath.Dir(to)))
}

func linkTree(fsys FS, from, to string) error {
	info, err := fsys.Stat(from)
	if err != nil {
		return err
	}
	if _, err = fsys.Stat(to); Missing(err) {
		restore := fsys.Unprotect(filepath.Dir(to))
		if info.Type.IsDir() {
			err = fsys.Mkdir(to)
		} else {
			err = fsys.Link(from, to)
		}
		restore()
	}
	if err != nil || !info.Type.IsDir() {
		return err
	}
	access, err := fsys.Access(from)
	if err != nil {
		return err
	}
	if err := fsys.SetAccess(to, access); err != nil {
		return err
	}
	names, err := fsys.ReadDir(from)
	for _, name := range names {
		err = cmp.Or(err, linkTree(fsys, filepath.Join(from, name), filepath.Join(to, name)))
	}
	return cmp.Or(err, fsys.SyncDir(to))
}
