package resolve

import (
	"errors"
	"fmt"
	"sync"

	"mete/internal/doubt"
	"mete/internal/repo"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/state"
)

// pointerNote has the latest pointer that an output has followed, under the address that served it.
var pointerNote = state.Gob[map[string]repo.Pointer]("note-pointers")

// ErrOldPointer is for a pointer with a lower serial than one that the output has followed. source.Fatal is true of it.
var ErrOldPointer = backend.Mark(errors.New("the vault serves an older pointer than this output has followed, as a cache or a mirror that is behind may"), source.ErrInconsistent)

// A PointerOrder keeps an output from following an older pointer after a newer one, whichever command reads it, and at whichever URL.
// A rollback is no such step, since it has a higher serial. Nothing in a pointer tells a mirror that is behind from another repository.
type PointerOrder struct {
	// Home is the output whose state folder has the note. It is "" for a release that is given by its name, which any pointer may lead to.
	Home string
	// Address is the vault's URL, without its credentials.
	Address string

	mu        sync.Mutex
	admitted  *repo.Pointer // the latest, in this run
	noted     int64         // the serial that Note has last tried to write, or Admit has read
	tookOlder bool          // --allow old-pointer has been used up
}

// Admit returns the pointer to go by. If that is a later one than was served, the error is ErrOldPointer.
func (o *PointerOrder) Admit(served *repo.Pointer, allow doubt.Set) (*repo.Pointer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	latest := o.admitted
	if o.Home != "" && !o.tookOlder { // another run may have held the output until now
		noted, err := o.readNote()
		if err != nil {
			return nil, err
		} else if noted != nil && (latest == nil || noted.Serial > latest.Serial) {
			latest, o.noted = noted, noted.Serial
		}
	}
	if latest != nil && served.Serial < latest.Serial {
		if served.Serial == 0 || o.tookOlder || !allow.Has(doubt.OldPointer) {
			return latest, doubt.OldPointer.Refuse(ErrOldPointer)
		}
		o.tookOlder = true
	}
	o.admitted = served
	return served, nil
}

// readNote returns nil if there is none. Release e4c7020e kept a pointer for each address.
func (o *PointerOrder) readNote() (latest *repo.Pointer, err error) {
	noted, err := pointerNote.ReadIfAny(o.Home)
	for address, p := range noted {
		if address == o.Address {
			return &p, nil
		} else if latest == nil || p.Serial > latest.Serial {
			latest = &p
		}
	}
	return latest, err
}

// Admitted reports whether this run has been served a pointer that it could go by.
func (o *PointerOrder) Admitted() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.admitted != nil
}

// Note puts the latest pointer on the disk, for later runs. The caller holds the output's lock.
func (o *PointerOrder) Note() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.Home == "" || o.admitted == nil || o.admitted.Serial == o.noted {
		return nil
	}
	o.noted = o.admitted.Serial
	if err := pointerNote.Write(o.Home, map[string]repo.Pointer{o.Address: *o.admitted}); err != nil {
		return fmt.Errorf("could not note the pointer, so a cache could take a later run back to an earlier one: %w", err)
	}
	return nil
}
