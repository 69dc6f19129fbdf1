package verify_test

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/sim"
)

// Each liar may have one piece read back at a time, so together they can keep a queue for ever.
func TestComplaintsDoNotKeepARestartedPeerFromFinishing(t *testing.T) {
	const pieces, complainers = 40, 8
	stage := NewStage(Config(job.Quorum, 20, complainers, pieces))
	var out step.Out
	s := verify.New(stage.Notary(0), &out)
	var left []step.Held
	for i := range pieces {
		left = append(left, step.Held{Index: i, Root: stage.Root(i, True), Settled: true})
	}
	s.Recover(left, nil)
	for i := range complainers {
		var complain func([]byte)
		complain = func([]byte) { s.Load(i, complain) }
		complain(nil)
	}
	for n := 0; n < len(out.Effects) && n < 4*pieces; n++ {
		if load, ok := out.Effects[n].(step.Load); ok {
			c := stage.Copy(load.Piece, True)
			s.Loaded(step.Loaded{Piece: load.Piece, Root: c.Root(), Data: c.Data()})
		}
	}
	if s.Conclude(); !s.Complete() {
		t.Error("the pieces that it recovered were never hashed")
	}
}

// Each request for a rotten piece says again that it is unreadable, and liars can ask without a pause.
func TestARottenPieceIsDroppedHoweverOftenItIsAskedFor(t *testing.T) {
	stage := NewStage(Config(job.Quorum, peers, liars, pieces))
	s := verify.New(stage.Notary(0), new(step.Out))
	s.Recover([]step.Held{{Index: 0, Root: stage.Root(0, True), Settled: true}}, nil)
	s.Unreadable(0)
	s.Loaded(step.Loaded{Piece: 0, Root: stage.Root(0, True), Data: stage.Copy(0, True).Data()}) // from before the doubt
	s.Unreadable(0)
	s.Loaded(step.Loaded{Piece: 0})
	if s.Held().Has(0) {
		t.Error("it still holds a piece that it could not read back")
	}
}

// The roots on a long page are learnt a slice at a time, and the last of them may show up a bad read.
func TestACopyIsNotCompleteUntilAllOfTheSealIsHeldAgainstIt(t *testing.T) {
	const pieces = 5000
	c := Config(job.Seal, peers, liars, 0)
	c.ChunkSize, c.Files = 32*pieces, slices.Repeat([]sim.File{{Size: 1}}, pieces)
	p := NewStage(c).NewPeer(0).Start()
	for i := range pieces - 1 {
		read(p, i, True)
	}
	read(p, pieces-1, Forged)
	if p.Offer(pieces, True); p.State.Complete() {
		t.Error("it is complete with a bad read")
	}
	for range 2 {
		p.Tick(0)
	}
	if !p.State.Complete() || p.Disk[pieces-1].Version != True {
		t.Error("the bad read was not mended")
	}
}

func TestAnEarlierJobsReadThatWaitsForTheHashIsNotSampled(t *testing.T) {
	const pieces = 200
	stage := NewStage(Config(job.Checksum, peers, liars, pieces))
	for _, own := range []bool{false, true} {
		p := stage.NewPeer(0)
		for i := range pieces - 1 {
			if p.Disk[i].Version = True; own {
				p.Config.Records = append(p.Config.Records, verify.OwnRead(i, stage.Root(i, True)))
			}
		}
		p.Start().Tick(0)
		if sampled := p.Budget.Spent() > 0; sampled == own {
			t.Errorf("where they are its own reads is %t, it samples them is %t", own, sampled)
		}
	}
}

// A lost piece is read whatever the peer's rank. Were a wrong guess a loss, every peer would buy that piece.
func TestAPieceThatAnOlderCopyTurnsOutToLackIsNotLost(t *testing.T) {
	p := NewStage(Config(job.Seal, peers, liars, pieces)).NewPeer(0)
	p.Config.Reuse.Earlier = func(int, []dataset.Hash) bool { return true }
	if p.Start().Offer(pieces, True); !p.State.Unfound(0) {
		t.Fatal("the piece was not sought")
	} else if p.State.Lost(0) {
		t.Error("a piece that the peer never had counts as lost")
	}
}
