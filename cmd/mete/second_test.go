package main

import (
	"regexp"
	"testing"
)

func TestASecondDoneAlsoFollowsSavedForEveryChunk(t *testing.T) {
	t.Parallel()
	s := twoAreDone(t, "", nil)
	s.seal(".mete.seal")
	s.get("p2")
	s.peers["p0"].exits(t, 0)
	if said := s.peers["p0"].output(); !regexp.MustCompile(`(?s)"rule":"seal".*"saved".*"ranges":\[\[0,600\]\].*"done"`).Match(said) {
		t.Errorf("the sealed job did not call all saved before done:\n%s", said)
	}
}
