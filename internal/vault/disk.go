package vault

import (
	"io/fs"
	"os"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/folder"
)

// disk is a file or a folder on this machine.
type disk struct{ *folder.Root }

// OnDisk returns the file or folder at path.
func OnDisk(path string) (Data, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	root, err := folder.NewRoot(path, info.IsDir())
	if err != nil {
		return nil, err
	}
	root.TrustsFineTimes = true
	return disk{root}, nil
}

func (d disk) Open(name string) (*Object, error) {
	d.ForgetDevices(time.Second) // not for each read, since on Lustre it takes a question to every server
	f, err := d.Root.Open(name)
	if err != nil {
		return nil, err
	}
	d.Outlast(f)
	return &Object{File: f.File, ReaderAt: f, close: f.Close, former: f.FormerVersion()}, nil
}

func (d disk) Folder(top, prefix string) ([]dataset.File, error) {
	if prefix == top {
		d.ForgetDevices(0)
	}
	files, err := d.Root.Folder(top, prefix, folder.FollowWithinRoot)
	return slices.DeleteFunc(files, func(f dataset.File) bool { return f.Mode == fs.ModeIrregular }), err
}
