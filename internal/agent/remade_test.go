package agent

import (
	"errors"
	"testing"

	"mete/internal/knownbug"
)

// Each of two runs has moved in a file that exists nowhere else, and has then found the disk full.
func TestAFileThatTwoFailedRunsHaveMovedInIsKept(t *testing.T) {
	t.Parallel()
	var broken error
	if compareRuns(t, "results", "results", false, false) == [2]bool{} {
		broken = errors.New("both copies are deleted")
	}
	knownbug.Expect(t, "twice-moved-file-is-deleted", broken)
}
