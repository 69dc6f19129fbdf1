package dataset

import "testing"

func TestOnlyAStoresOwnMtimeStandsInForATimeOfWriting(t *testing.T) {
	t.Parallel()
	recorded := File{Size: 1, Version: "v", ModTime: 5e9}
	for listed, same := range map[File]bool{{ModTime: 5e9, Written: 5}: true, {ModTime: 6e9, Written: 6}: false, {ModTime: 5e9, Written: 60}: false} {
		if listed.Size, listed.Version, listed.Timed = 1, "v", true; recorded.Same(listed) != same || listed.Same(recorded) != same {
			t.Errorf("%+v passes for the recorded file: %t", listed, !same)
		}
	}
}
