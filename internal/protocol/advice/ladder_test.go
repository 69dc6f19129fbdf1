package advice

import "testing"

func TestPeersOfAShortJobTakeTheSameStepsAfterAMismatch(t *testing.T) {
	const usual = 5
	for _, beside := range []int{0, 1, usual} {
		first, atOnce := nextPass(beside, usual, true)
		second, alsoAtOnce := nextPass(first, usual, true)
		if first != usual+1 || !atOnce || second != usual+3 || alsoAtOnce {
			t.Errorf("after %d passes beside the download it goes to %d (at once: %v), and then to %d (%v)", beside, first, atOnce, second, alsoAtOnce)
		}
	}
}
