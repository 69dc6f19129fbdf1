package objects

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"mete/internal/source/backend"
)

// ErrArchived is for an object in a class of storage that cannot be read.
var ErrArchived = fmt.Errorf("%w; the object is archived, so restore or rehydrate it, and run again", backend.ErrDenied)

// maxArchived is enough, since one archived object stops a sync, and source.Reader.FindRefused finds any other in the end.
const maxArchived = 100

// Archived has the first wanted names that listings have shown in such a class. The zero value is empty.
type Archived struct {
	mu    sync.Mutex
	names []string
}

// Note adds a name from the listing that is made under ctx.
func (a *Archived) Note(ctx context.Context, name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.names) < maxArchived && backend.Wanted(ctx, name) && !slices.Contains(a.names, name) {
		a.names = append(a.names, name)
	}
}

// Check returns the first error that ask gives for a needed name. An object may have been restored since it was listed.
func (a *Archived) Check(needed func(name string) bool, ask func(name string) error) error {
	a.mu.Lock()
	names := slices.Clone(a.names)
	a.mu.Unlock()
	for _, name := range names {
		if !needed(name) {
			continue
		} else if err := ask(name); err != nil {
			return err
		}
	}
	return nil
}
