package replica

import (
	"context"

	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/store"
)

// MendFrom repairs a published copy, at which no job is running, with the files in a folder that have the bytes on its
// record. A damaged file that somebody has edited is set aside, as in any repair. The caller holds the output's lock.
func (r *Replica) MendFrom(ctx context.Context, folder string, p depot.Policy) error {
	st, _, err := depot.OpenStore(r.out, r.host(), p)
	if err != nil {
		return err
	}
	defer st.Close()
	sound := *r
	sound.root = folder
	stored := sound.newStoredReader(false)
	for file, f := range r.Job.Files.All() {
		if f.Seal || f.Size == 0 || !stored.matches(ctx, file) {
			continue
		} else if _, err := st.Adopt(file, disk.Join(folder, f.Name), false); err != nil {
			return err
		}
	}
	for piece, root := range r.settled { // the store has dropped those of the files that were missing or replaced
		if held := (store.Piece{Index: piece, Root: root, Settled: true}); !st.Holds(held) {
			st.Record(held)
		}
	}
	if err := r.Reclaim(ctx); err != nil {
		return err
	}
	return st.Publish()
}
