package storage

import "path"

// A Volume has the traits of a file system that a Folder must allow for.
type Volume struct {
	// FUSE says that a rename which fails may delete its target, as under libfuse. See swapAlone.
	FUSE bool
	// Headroom is how many bytes may have to be free before even an empty file can be created.
	Headroom int64
}

// volumeFor returns the traits of the file system on which a folder lies, or would lie.
func volumeFor(folder string) Volume {
	v, err := volumeOf(folder)
	if parent := path.Dir(folder); err != nil && parent != folder {
		return volumeFor(parent)
	}
	return v
}
