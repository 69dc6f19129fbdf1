package node

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/pipeline"
	"mete/internal/protocol"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// A peer that is killed saves nothing more. If its fleet has left by then, these are all that can send it away.
func TestAGuestSavesWhatItHearsAtEachSync(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Crash, 4, 1, 4)).NewPeer(0).Start()
	l := newLoner(t)
	st, recovered, err := depot.OpenStore(l.cfg.Out, l.cfg.Job, l.cfg.Policy)
	l.must(err)
	defer st.Close()
	cfg := l.cfg
	cfg.StoredAs = &job.Job{ID: dataset.Hash{1}}
	n := &Node{cfg: cfg, job: cfg.Job, inPlace: loadInPlaceNotes(cfg)}
	n.depot = depot.New(st, recovered, &protocol.Config{Job: cfg.Job})
	n.sums = pipeline.NewSumNotes(cfg.Resolved, cfg.Log)
	n.openPipeline()
	for heard := 1; heard <= 3; heard++ {
		before := len(p.Config.Records)
		p.Note(heard, p.Notary(heard).SignFarewell(dataset.Hash{}))
		for _, record := range p.Config.Records[before:] {
			n.remember(step.Record{Data: record})
		}
		l.must(n.pieces.Sync())
		if saved := len(loadInPlaceNotes(cfg).Records); saved != heard {
			t.Fatalf("%d of %d farewells would outlive a kill", saved, heard)
		}
	}
}

// A folder in the note's way stands for a disk with no room for a new file.
func TestAGuestOnAFullDiskKeepsItsFarewells(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Crash, 4, 1, 4)).NewPeer(0).Start()
	l := newLoner(t)
	cfg := l.cfg
	cfg.Job, cfg.StoredAs = p.Config.Job, &job.Job{ID: dataset.Hash{1}}
	full := filepath.Join(state.Dir(cfg.Out), "note-"+"guest")
	l.must(os.MkdirAll(filepath.Join(full, "x"), 0o755))
	n := &Node{cfg: cfg, job: cfg.Job, inPlace: loadInPlaceNotes(cfg), spare: openSpareFarewells(cfg)}
	hear := func(member int) {
		before := len(p.Config.Records)
		p.Note(member, p.Notary(member).SignFarewell(dataset.Hash{}))
		for _, record := range p.Config.Records[before:] {
			n.remember(step.Record{Data: record})
		}
		n.saveFarewells()
	}
	if hear(1); len(openSpareFarewells(cfg).all()) != 1 {
		t.Error("a run that comes after the fleet has left would lack a farewell, and stay")
	}
	l.must(os.RemoveAll(full))
	if hear(2); len(loadInPlaceNotes(cfg).Records) != 2 || len(openSpareFarewells(cfg).all()) != 2 {
		t.Error("the farewells are not in both places once there is room")
	}
}
