package timeline

import (
	"bytes"
	"encoding/json"
	"io"
	"reflect"
	"runtime"
	"testing"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A script is a core that answers each event with the effects that it was last given.
type script struct{ effects []step.Effect }

func (s *script) Step(time.Duration, step.Event) []step.Effect { return s.effects }

func TestAMarkSaysWhatIsOutstandingAndHowLongRequestsTook(t *testing.T) {
	var core script
	var log bytes.Buffer
	recorder := Wrap(&core, 10, &log)
	for _, s := range []struct {
		at      time.Duration
		event   step.Event
		effects []step.Effect
	}{
		{0, step.LinkUp{Link: 1, Peer: 7}, []step.Effect{step.Read{Piece: 9}}},
		{0, step.Received{Link: 1, Message: &wire.Have{Runs: []wire.Run{{From: 0, To: 5}}}}, []step.Effect{step.Send{Link: 1, Message: &wire.Want{Pieces: []int{0, 1}}}}},
		{1024 * time.Microsecond, step.Received{Link: 1, Message: &wire.Piece{Index: 0}}, []step.Effect{step.Store{Held: step.Held{Index: 0}}, step.Complete{}}},
	} {
		if core.effects = s.effects; !reflect.DeepEqual(recorder.Step(s.at, s.event), s.effects) {
			t.Errorf("the effects of %T were changed", s.event)
		}
	}
	var got Entry
	for entries := json.NewDecoder(&log); entries.More(); {
		if err := entries.Decode(&got); err != nil {
			t.Fatal(err)
		}
	}
	want := Entry{Time: got.Time, CoreMs: got.CoreMs, Mark: "complete", Held: 1, Offered: 3, Asked: 1, Reading: 1, Storing: 1,
		From: map[int]int{7: 1}, Took: map[string]Histogram{"peer": {40: 1}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the last entry is %+v, not %+v", got, want)
	}
}

func TestARecorderAddsLittleToTheMemoryOfANodeThatIsFarBehind(t *testing.T) {
	const pieces, links = 120_000, 16
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	recorder := Wrap(new(script), pieces, io.Discard)
	for link := range step.LinkID(links) {
		now := time.Duration(link) * time.Second
		recorder.Step(now, step.LinkUp{Link: link})
		recorder.Step(now, step.Received{Link: link, Message: &wire.Have{Runs: []wire.Run{{From: 0, To: pieces}, {From: 0, To: 2 * pieces}}}})
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 4<<20 {
		t.Errorf("it has allocated %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
