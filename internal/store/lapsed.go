package store

import "mete/internal/state"

// shutOutLapsed takes the saved data out of the reach of a machine whose claim has lapsed, if one has. It comes before any path in the state folder is kept.
func (h home) shutOutLapsed() error {
	return h.folder().AfterLapse(func(folder state.Folder) error {
		other := homeIn(folder)
		other.policy = h.policy
		for _, step := range []func() error{folder.SyncNames, folder.RemoveTemporaries, other.finishMove, other.finishArchiving} {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
}
