package exchange

import "testing"

func TestARelayEncodesAfreshWhatADistrustedNeighbourSent(t *testing.T) {
	follower, relay := newPeer(t, nil, letters(1, pieces*pieceSize), ample), newPeer(t, nil, nil, ample)
	e := connect(follower, relay)
	relay.Distrust(follower.id)
	for i := range pieces {
		e.ask(i)
		e.Serve(i, pieceSize, follower.check(i))
	}
	if moved, _ := pass(relay, newPeer(t, nil, nil, ample)); relay.diskReads != pieces || moved > 0.5 {
		t.Errorf("the relay encoded %d of %d pieces from its own copy, and moved %.2f", relay.diskReads, pieces, moved)
	}
}
