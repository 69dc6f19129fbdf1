package protocol

import (
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// It comes back with every farewell, but its own may never have got out.
func TestARestartedPeerDoesNotLeaveWhileItDials(t *testing.T) {
	r := newRig(t, job.Crash, 2, 1, nil)
	r.restartWithAll()
	r.cfg.Records = [][]byte{wire.Encode(nil, r.as(0).SignFarewell(dataset.Hash{})), wire.Encode(nil, r.as(1).SignFarewell(dataset.Hash{}))}
	if r.run(15*time.Second, nil); r.notes.fleetDone {
		t.Error("it leaves before its first dial is answered")
	}
	r.step(DialFailed{Peer: 1})
	if r.run(time.Second, nil); !r.notes.fleetDone {
		t.Error("it stays for a peer that has gone")
	}
}
