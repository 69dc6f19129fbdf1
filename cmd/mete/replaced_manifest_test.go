package main

import "testing"

// The first peer's job is over, since the others have the new manifest. It has no read left that would tell it so.
func TestAGetThatWaitsEndsWhenItsManifestIsReplaced(t *testing.T) {
	t.Parallel()
	for _, manifest := range []string{"--seal=release.seal", "--checksums=sums"} {
		t.Run(manifest, func(t *testing.T) {
			s := newWebServer(t, 2)
			release := func(night string) {
				s.publish("genome", randomBytes(night, 20*chunkSize))
				s.sealOffline("data")
				s.sumUp("genome")
			}
			release("monday")
			s.start("p0", "get", s.url, manifest, "--max-reads=3")
			s.peers["p0"].await(t, `"event":"waiting"`, 1)
			release("tuesday")
			s.start("p1", "get", s.url, manifest)
			s.peers["p0"].exits(t, 1)
			s.peers["p0"].await(t, "while this peer waited", 1)
		})
	}
}
