package dataset

import (
	"cmp"
	"fmt"
	"io/fs"
	"time"
)

// A File is one version of one object in the vault.
type File struct {
	// Name is the slash-separated path below the output folder. It is empty
	// when the dataset is a single file, which is then the output itself.
	Name string
	Size int64
	// Object says which of the vault's objects this is: its path once redirects
	// are followed. It has no host or credentials, which may differ between peers.
	Object string `json:",omitempty"`
	// Version is the vault's strong name for these bytes, such as an ETag. It
	// tells them apart only from other versions of the same Object.
	Version string
	// Checksum is what the whole file is checked against, if anything.
	Checksum Checksum
	// Link is a symbolic link's target, which may be absolute or lead out of the tree.
	Link Target `json:",omitzero"`
	// ModTime is when the file, folder or link was last modified, in Unix nanoseconds, or 0 if the source does not say.
	// Mirrors may disagree about it, so it is no part of a job's ID, a Tag, or any test of whether the bytes are the same.
	ModTime int64 `json:",omitempty"`
	// Mode is fs.ModeDir for a folder and fs.ModeSymlink for a link, neither of which has bytes.
	// Its permission bits are 0 where the source does not say. A folder has an entry only if it is
	// empty or its permissions are known; the top folder never has one.
	Mode fs.FileMode `json:",omitempty"`
	// Written is when the object was written, in Unix seconds, in a store that may keep its Version when the bytes change. Elsewhere it is 0.
	// ModTime cannot serve, as it may be the uploader's.
	Written uint32 `json:",omitempty"`
	// Timed says that Written is part of the file's version, and of the job's name, because no manifest names the bytes.
	Timed bool `json:",omitempty"`
	// Dated says that Version may be made of the file's mtime, by the vault's other headers, though its form does not show that.
	Dated bool `json:",omitempty"`
	// WebPage says that a web server called this HTML though its name does not, as it would a maintenance page. No job's file has it.
	WebPage bool `json:"-"`
	// Rewritable says that no sum is known to tie Version to the bytes, and that ModTime is an object store's time of writing. No job's file has it.
	Rewritable bool `json:"-"`
	// Seal marks the published table of piece hashes. It travels like any
	// other file, comes last in the list, and is not part of the output.
	Seal bool
}

// ModTimeOf returns a time as File.ModTime has it. The zero time is unknown, and so is one before 1678 or after 2261.
// The start of 1970, which reproducible builds give every file, becomes the nanosecond after.
func ModTimeOf(t time.Time) int64 {
	if year := t.Year(); year < 1678 || year > 2261 {
		return 0
	}
	return cmp.Or(t.UnixNano(), 1)
}

// EqualButTime reports whether two entries differ in nothing, or only in times that are no part of their versions.
func (f File) EqualButTime(other File) bool {
	f.dropTimes()
	other.dropTimes()
	return f == other
}

// MovedTime stands for Written where a seal names the bytes of an object that has been written again. It is no version's time.
const MovedTime = 1

// HiddenWrite returns Written if ModTime is the uploader's, and otherwise 0.
func (f File) HiddenWrite() uint32 {
	if behind := int64(f.Written) - f.ModTime/1e9; behind >= -1 && behind <= 1 { // a listing may round the other way
		return 0
	}
	return f.Written
}

func (f *File) dropTimes() {
	if f.ModTime = 0; !f.Timed {
		f.Written = 0
	}
}

// Timed adds a line with a file's time of writing, if that is part of its version.
func (h *LineHash) Timed(f *File) {
	if f.Timed {
		h.Quoted("written").Number(int64(f.Written)).End()
	}
}

// Tag is a short hash of a listing, without its seal. It names the version in an agent's folder and in the fleet's status.
func Tag[L Listed](files L) string {
	h := NewLineHash().Files(ListOf(files), func(h *LineHash, f *File) {
		if !f.Seal {
			h.Quoted(f.Name).Number(f.Size).Quoted(f.Object).Quoted(f.Version).Mode(f.Mode).Quoted(f.Link.String()).End()
			h.Timed(f)
		}
	})
	return fmt.Sprintf("%.6x", h.Sum())
}
