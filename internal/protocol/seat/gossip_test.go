package seat

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func linkedTable(id int64, complete bool) *Table {
	is := func() bool { return complete }
	t := New(Config{Seats: 1000, Needed: 600, ID: id, Out: &step.Out{}, Rand: rand.New(rand.NewPCG(1, 2)),
		Complete: is, Finished: is, Unread: func() bool { return !complete }, Busy: func() bool { return false }})
	t.Up(1, "")
	return t
}

// deliver passes on what one table has sent, and returns the most counters in one message.
func deliver(t *testing.T, from, to *Table) (most int) {
	t.Helper()
	for _, e := range from.Out.Effects {
		m := e.(step.Send).Message.(*wire.Seats)
		if most = max(most, len(m.Beats)); !to.Receive(1, m) {
			t.Fatalf("%+v was refused", m)
		}
	}
	from.Out.Reset()
	return most
}

func TestAWholeCopyShowsThatItLivesWithOneCounter(t *testing.T) {
	t.Parallel()
	lacking, whole := linkedTable(1, false), linkedTable(2, true)
	deliver(t, whole, lacking)
	now := time.Duration(0)
	for ; now < 5*leastPatience; now += step.TickEvery {
		for _, table := range []*Table{lacking, whole} {
			table.SetTime(now, now)
			table.Tick()
		}
		deliver(t, lacking, whole)
		if n := deliver(t, whole, lacking); n > 1 {
			t.Fatalf("an answer has %d counters", n)
		}
		if lacking.Reader() != None || lacking.SilentFor(0) > 0 {
			t.Fatalf("at %v the copy does not seem to live", now)
		}
	}
	now += leastPatience
	if lacking.SetTime(now, now); lacking.Reader() == None {
		t.Error("the holder does not read, though the copy has fallen silent")
	}
}

func TestAHolderWaitsLongerForARivalWhereWordIsSlow(t *testing.T) {
	t.Parallel()
	for late, reads := range map[time.Duration]bool{sitFor / 10: true, sitFor * 9 / 10: false} {
		table := linkedTable(1, false)
		table.Patience = 8 * time.Second // the default; at the least, the wait is capped at sitFor
		table.Receive(1, &wire.Seats{Holders: []wire.Holder{{Term: 1, Taken: 9, ID: 2}}, Beats: []int64{0}})
		table.Tick()
		table.SetTime(late, late)
		table.Receive(1, &wire.Seats{Holders: []wire.Holder{{Term: 1, Taken: 8, ID: 3}}})
		table.SetTime(sitFor, sitFor)
		if table.Tick(); table.Own() == None || (table.Reader() != None) != reads {
			t.Errorf("after a rival that was %v late, it holds seat %d and reads for %d", late, table.Own(), table.Reader())
		}
		if table.SetTime(2*sitFor, 2*sitFor); table.Reader() == None {
			t.Error("it never reads")
		}
	}
}

func TestAHolderWhoseFirstAnswerWasSlowWaitsForARival(t *testing.T) {
	t.Parallel()
	table := linkedTable(1, false)
	table.Patience = 8 * time.Second
	table.SetTime(time.Second/4, time.Second/4)
	table.Receive(1, &wire.Seats{Beats: []int64{0}})
	for now := time.Second / 4; now < 3*time.Second; now += step.TickEvery {
		table.SetTime(now, now)
		if table.Tick(); (table.Reader() != None) != (now >= (1+crossing)*time.Second/4) {
			t.Fatalf("at %v it reads for seat %d", now, table.Reader())
		}
	}
}

func TestANodeThatHearsOfNoHolderIsSlowerToUnseatOne(t *testing.T) {
	t.Parallel()
	for silent, want := range map[int]time.Duration{1: leastPatience, 1000: 2 * leastPatience} {
		table, beats := linkedTable(1, false), make([]int64, 1001)
		for n := range table.Seats {
			table.Receive(1, &wire.Seats{Holders: []wire.Holder{{Seat: n, Term: 1, ID: 2}}})
		}
		now := time.Duration(0)
		for table.own == None && now < time.Minute {
			now += step.TickEvery
			table.SetTime(now, now)
			for n := silent; n < table.Seats; n++ {
				beats[n]++
			}
			table.Receive(1, &wire.Seats{Beats: beats})
			table.Tick()
		}
		if now != want {
			t.Errorf("with %d seats silent it took one after %v, want %v", silent, now, want)
		}
	}
}
