package agent

import (
	"fmt"
	"os"
	"path/filepath"

	"mete/internal/state"
)

// ownerNote has the folder of the agent that made a version. The versions of two agents can lead to one place.
var ownerNote = state.Bytes(state.Owner)

// own marks versions as this agent's. A failure is no error, since the mark of any one keeps another agent away from all.
func (s *versions) own(some ...version) {
	for _, v := range some {
		if note, _ := ownerNote.Read(s.path(v)); string(note) != s.dir && !state.Unrecognised(s.path(v)) {
			_ = ownerNote.Write(s.path(v), []byte(s.dir))
		}
	}
}

// checkOwner refuses versions of which some are another agent's, whether or not that runs. A folder that has only moved has no other owner.
func (s *versions) checkOwner(all []version) error {
	for _, v := range all {
		note, _ := ownerNote.Read(s.path(v))
		if owner := string(note); owner != "" && !sameFolder(owner, s.dir) && sameFolder(filepath.Join(owner, versionsDir), s.locked()) {
			return fmt.Errorf("%s holds the versions of the agent of %s; give each agent a folder of its own, or rename %[2]s if that agent is gone for good",
				s.locked(), owner)
		}
	}
	return nil
}

func sameFolder(a, b string) bool {
	one, err1 := os.Stat(a)
	other, err2 := os.Stat(b)
	return err1 == nil && err2 == nil && os.SameFile(one, other)
}
