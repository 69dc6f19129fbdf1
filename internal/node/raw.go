package node

import (
	"encoding/hex"
	"unicode/utf8"

	"mete/internal/dataset"
)

// A raw has, in hex, those words of the vault's for a file that JSON would spoil, as they are not UTF-8. It is mostly zero.
type raw struct{ Object, Version string }

func rawOf(f dataset.File) raw {
	if utf8.ValidString(f.Object) && utf8.ValidString(f.Version) {
		return raw{}
	}
	return raw{hex.EncodeToString([]byte(f.Object)), hex.EncodeToString([]byte(f.Version))}
}

func (r raw) restore(f *dataset.File) {
	if r != (raw{}) {
		object, _ := hex.DecodeString(r.Object) // nonsense only makes it another file
		version, _ := hex.DecodeString(r.Version)
		f.Object, f.Version = string(object), string(version)
	}
}
