package fetch

import (
	"errors"

	"mete/internal/repo"
	"mete/internal/resolve"
)

// holdToPointers keeps a fetch of a repository's current release to the order of its pointers.
// A run that is served only an older pointer than its output has followed fails, since it cannot know which release is current.
// One that has been served a later pointer goes on by that.
func (f *Fetch) holdToPointers() {
	r, name, ok := repo.Of(f.Peer.Source)
	if !ok || name != repo.Current {
		return
	}
	f.pointers.Home, f.pointers.Address = f.Peer.Out, r.Vault.Traits().Address
	r.Admit = func(served *repo.Pointer) (*repo.Pointer, error) {
		p, err := f.pointers.Admit(served, f.Terms.Allow)
		if errors.Is(err, resolve.ErrOldPointer) && f.pointers.Admitted() {
			err = nil
		}
		return p, err
	}
	f.Peer.Source = r.Follow(name)
	f.Terms = f.Terms.ForRelease(f.Peer.Source)
}
