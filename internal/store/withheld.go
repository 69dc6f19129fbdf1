package store

import (
	"bytes"
	"encoding/gob"
	"io/fs"

	"mete/internal/dataset"
)

// A copy hands its access on to the next, and the source's mode narrows it. Without a record, what one release
// took away would pass for the operator's chmod, and never come back. If the record is lost, that is all that happens.

const withheldName = notePrefix + "withheld"

// A withholding is what the source's mode has taken from a file or folder that had it.
type withholding struct {
	Bits fs.FileMode
	Left Access // as it was published. If it has another by now, that is the operator's, and the Bits stay away.
}

// withholdings has them by name.
type withholdings map[string]withholding

func (h home) readWithholdings() (w withholdings) {
	if m, _ := h.readMemo(withheldName); m == nil || gob.NewDecoder(bytes.NewReader(m.body)).Decode(&w) != nil {
		return nil
	}
	return w
}

// writeWithholdings comes before the move, so that no crash leaves bits on record that have been given back.
func (h home) writeWithholdings(w withholdings) error {
	if len(w) == 0 {
		if _, exists, err := stat(h.fs, h.path(withheldName)); !exists {
			return err
		}
		return h.remove(withheldName)
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(w); err != nil {
		return err
	}
	return h.writeMemo(withheldName, memo{body: body.Bytes()})
}

// fitAgain is fit for what replaces an entry with perm, from which some bits were withheld. It returns those that now are.
func fitAgain(perm, withheld fs.FileMode, f dataset.File) (fitted, stillWithheld fs.FileMode) {
	fitted = fit(perm|withheld&f.Mode.Perm(), f)
	withheld = (withheld | perm) & fs.ModePerm &^ fitted
	if fitted&^perm&ownerExec != 0 { // it has become a program, for all who might have read it
		withheld |= (withheld & read) >> 2
	}
	return fitted, withheld
}
