package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// One neighbour feeds a node with no roster steadily, so it never starves. The node has also met another, which may soon leave.
func TestAFedNodeCallsWhomItHasMetOnlyIfItsIslandCannotFinish(t *testing.T) {
	t.Parallel()
	const seats, pieces, outsider = 6, 400, "outsider:1"
	for name, c := range map[string]struct {
		holders     int // other than this node
		copy, calls bool
	}{
		"too few holders": {holders: 1, calls: true},
		"enough holders":  {holders: 4},
		"a whole copy":    {holders: 1, copy: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := coretest.Config(job.Crash, seats, 1, pieces)
			config.Seats = true
			stage := coretest.NewStage(config)
			core := protocol.New(protocol.Config{Job: stage.Job, Self: step.Follower, Node: wire.Node{Address: ":1"}, Patience: 8 * time.Second})
			table := &wire.Seats{Beats: make([]int64, seats+1)}
			for seat := range c.holders {
				table.Holders = append(table.Holders, wire.Holder{Seat: seat, Term: 1, ID: int64(seat + 1), Node: wire.Node{Address: "neighbour:1"}})
			}
			var now time.Duration
			called, stored := false, 0
			var hear func(wire.Message)
			do := func(e step.Event) {
				var answers []wire.Message
				for _, effect := range core.Step(now, e) {
					switch e := effect.(type) {
					case step.Dial:
						called = called || e.Address == outsider
					case step.Store:
						stored++
					case step.Send:
						if m, ok := e.Message.(*wire.Seats); ok && m.Asks {
							answers = append(answers, table)
						} else if m, ok := e.Message.(*wire.Want); ok {
							for _, i := range m.Pieces {
								answers = append(answers, &wire.Piece{Index: i, Check: wire.CheckOf(stage.Root(i, coretest.True)), Data: stage.Copy(i, coretest.True).Data()})
							}
						}
					}
				}
				for _, m := range answers {
					hear(m)
				}
			}
			hear = func(m wire.Message) { do(step.Receive(stage.Job, 1, m)) }
			do(step.LinkUp{Link: 1, Peer: step.Follower, Name: "neighbour", Address: "neighbour:2"})
			hear(&wire.Hello{Job: stage.Job.FleetID()})
			hear(&wire.Peers{From: wire.Node{Address: ":1"}})
			for tick := 0; now < 6*time.Second; tick, now = tick+1, now+step.TickEvery {
				for n := range c.holders {
					table.Beats[n]++
				}
				if c.copy {
					table.Beats[seats]++
				}
				hear(&wire.Have{Fresh: true, Runs: []wire.Run{{From: tick, To: tick + 1}}})
				do(step.Met{Addresses: []string{outsider}})
				do(step.Tick{})
			}
			if stored == 0 || called != c.calls {
				t.Errorf("it has stored %d pieces; called the outsider: %v", stored, called)
			}
		})
	}
}
