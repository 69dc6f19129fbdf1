package dataset

import (
	"encoding/hex"
	"unicode/utf8"
)

// A Raw has, in hex, those words of the vault's for a file that JSON would spoil, as they are not UTF-8. It is mostly zero.
type Raw struct{ Object, Version string }

// RawOf returns what must be kept beside a file's JSON.
func RawOf(f File) Raw {
	if utf8.ValidString(f.Object) && utf8.ValidString(f.Version) {
		return Raw{}
	}
	return Raw{hex.EncodeToString([]byte(f.Object)), hex.EncodeToString([]byte(f.Version))}
}

// Restore mends a file that was read from JSON.
func (r Raw) Restore(f *File) {
	if r != (Raw{}) {
		object, _ := hex.DecodeString(r.Object) // nonsense only makes it another file
		version, _ := hex.DecodeString(r.Version)
		f.Object, f.Version = string(object), string(version)
	}
}

// Raws has each Raw of a list of files that is not zero, by its place there.
type Raws map[int]Raw

// RawsOf is RawOf for a list.
func RawsOf[L Listed](listed L) Raws {
	files := ListOf(listed)
	raws := Raws{}
	for n, f := range files.All() {
		if r := RawOf(f); r != (Raw{}) {
			raws[n] = r
		}
	}
	return raws
}

// Restore mends a list that was read from JSON.
func (r Raws) Restore(files []File) {
	for n := range files {
		r[n].Restore(&files[n])
	}
}
