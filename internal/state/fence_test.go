package state

import (
	"errors"
	"os"
	"testing"

	"mete/internal/disk"
	"mete/internal/faketime"
)

func TestAMachineThatHasLostItsClaimChangesNothing(t *testing.T) {
	t.Parallel()
	for _, forfeits := range []bool{false, true} {
		faketime.Test(t, func(t *testing.T) {
			s, takeOver := pausedHolder(t)
			journal, other := s.Path(Journal), s.Path(Parts)
			file, err1 := disk.Create(s.FS, journal)
			brief, err2 := disk.OpenBriefly(s.FS, journal, os.O_RDWR)
			if err := errors.Join(err1, err2, s.MakeFolders(ServingPath(s.Out))); err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			defer brief.Close()
			if takeOver(); forfeits {
				Forfeit(lockCovering(s.Out))
			}
			errOf := func(_ any, err error) error { return err }
			for call, err := range map[string]error{
				"a write":                 errOf(file.WriteAt([]byte("late"), 0)),
				"a brief write":           errOf(brief.WriteAt([]byte("late"), 0)),
				"a truncation":            file.Truncate(1),
				"a new file":              errOf(s.FS.OpenFile(other, os.O_RDWR|os.O_CREATE)),
				"a new folder":            s.FS.Mkdir(other),
				"a new link":              s.FS.Symlink("to", other),
				"a new time":              s.FS.SetTime(journal, 1),
				"a new mode":              s.FS.SetAccess(journal, disk.Access{Perm: 0o600}),
				"a second copy's removal": At(disk.OS, ServingPath(s.Out)).FS.Remove(ServingPath(s.Out)),
			} {
				if !errors.Is(err, ErrLockLost) {
					t.Errorf("%s gave %v", call, err)
				}
			}
		})
	}
}

func TestALapseIsRememberedUntilItsMachineIsShutOut(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		s, takeOver := pausedHolder(t)
		takeOver()
		heldLocks.Delete(s.Out) // from here on this is the second machine
		tries := 0
		for _, outcome := range []error{errors.New("cut short"), nil, nil} {
			if err := s.AfterLapse(func(Folder) error { tries++; return outcome }); err != outcome {
				t.Errorf("got %v, not %v", err, outcome)
			}
		}
		if tries != 2 {
			t.Errorf("it was tried %d times, not twice", tries)
		}
	})
}
