package store

import (
	"io/fs"

	"mete/internal/disk"
	"mete/internal/state"
)

// ForgetGrants leaves a copy's records of access as release a45b5564 did, which noted the bits that the source had withheld.
func ForgetGrants(fsys disk.FS, out string, bits map[string]fs.FileMode) error {
	h := homeIn(state.At(fsys, out))
	r, err := h.readReceipt(state.Published)
	if err != nil {
		return err
	}
	for name, b := range bits {
		e := r.entry(name)
		a, _ := fsys.Access(disk.Join(out, name))
		e.Withheld = withheld{b, fingerprint(a)}
		r.entries.Set(name, e)
	}
	if err := h.writeReceipt(state.Published, r); err != nil {
		return err
	}
	return h.folder().Remove(state.Granted)
}
