package verify_test

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// matchAll finishes a slow peer's writes, and says of each Hash that it matches.
func matchAll(p *coretest.Peer, untried bool) {
	for _, task := range p.Tasks {
		switch task.Kind {
		case coretest.Store:
			p.Finish(task)
			matchAll(p, untried)
			return
		case coretest.Hash:
			p.Step(step.Hashed{File: task.N, Sum: p.Job.Files.At(task.N).Checksum.Sum(), Untried: untried})
		}
	}
}

func TestOnlyASumThatWasTriedConfirmsAnOwnRead(t *testing.T) {
	for _, untried := range []bool{false, true} {
		stage := coretest.NewStage(coretest.Config(job.Quorum, 4, 1, 2))
		stage.Job.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.VaultMD5, "0123456789abcdef0123456789abcdef").WithPresumed(true)
		p := stage.NewPeer(0)
		p.Slow = true
		hasRead(p.Start(), 0, coretest.True)
		hasRead(p, 1, coretest.True)
		if matchAll(p, untried); p.State.Unchecked() != 0 || p.State.Complete() == untried {
			t.Errorf("untried: %t; %d files are unchecked, and the copy is complete: %t", untried, p.State.Unchecked(), p.State.Complete())
		}
		p.Vouch(1, 0, coretest.True)
		if p.Vouch(1, 1, coretest.True); !p.State.Complete() {
			t.Errorf("untried: %t; a quorum does not end the wait", untried)
		}
	}
}

func TestAPacksMatchConfirmsNoFileThatItLeavesOut(t *testing.T) {
	sum := dataset.NewChecksum(dataset.VaultMD5, "0123456789abcdef0123456789abcdef")
	for name, second := range map[string]dataset.Checksum{"a sum": sum, "a presumed sum": sum.WithPresumed(true), "no sum": {}} {
		c := coretest.Config(job.Quorum, 4, 1, 1)
		c.Files[0].Size = 8
		c.Files, c.Packed, c.PieceChunks = append(c.Files, c.Files[0]), true, 16
		stage := coretest.NewStage(c)
		if stage.Job.Layout.Pieces() != 1 {
			t.Fatal("the files are not packed")
		}
		stage.Job.Files.Slice()[0].Checksum, stage.Job.Files.Slice()[1].Checksum = sum, second
		p := stage.NewPeer(0)
		p.Slow = true
		hasRead(p.Start(), 0, coretest.True)
		if matchAll(p, false); p.State.Unchecked() != 0 || p.State.Complete() != (second == sum) {
			t.Errorf("%s: %d files are unchecked, and the copy is complete: %t", name, p.State.Unchecked(), p.State.Complete())
		}
	}
}
