package replica

import (
	"io/fs"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/state"
)

// This file converts what releases d013375 and 0790001 recorded, once, as it is read.
// A record of release 991d55c needs nothing: it lacks job.Spec.Packed, and so keeps its layout.

// upgrade restates the record of one of those releases, which is known by its naming no host.
func (r *Replica) upgrade() {
	t := &r.testimony
	for piece, root := range t.Read {
		// Such a release noted that it had read a piece, but not what, and votes may have overturned the read.
		if root == (dataset.Hash{}) && (r.Published() || r.Job.Rule == job.Seal) {
			t.Read[piece] = r.settled[piece]
		}
	}
	if r.host != "" {
		return
	}
	t.Misfits = t.Reported                               // it did not say who had found a misfit
	t.Refuted = t.Refuted || t.Pardoned && !r.Finished() // on meeting too many liars it only took its verdicts back
	r.readAll = false                                    // its direct rule took over what peers had sent
}

// sameButForObject is File.Same for a record of release d013375, which did not say which object a file was. Two
// objects may have one version, so the file is taken only if there is a checksum to hold it to.
func sameButForObject(was, is dataset.File) bool {
	return was.Object == "" && was.Version == is.Version && was.Size == is.Size && is.Checksum.Known() && !is.Checksum.Presumed()
}

// lastNight is where release 0790001 kept the record of a published job while the next was under way.
var lastNight = state.Gob[remembered](state.LastNight)

type remembered struct {
	Spec    rememberedSpec
	Settled map[int]dataset.Hash
	Intact  map[string]intact.File
}

// A rememberedSpec has the types that gob expects, whatever job.Spec has become.
type rememberedSpec struct {
	Roster                        dataset.Hash
	Peers, ChunkSize, PieceChunks int
	Rule                          job.Rule
	Declaration                   job.Declaration
	SealPages                     []dataset.Hash
	Seed                          string
	Files                         []struct {
		Name, Object, Version, Link string
		Size                        int64
		Checksum                    dataset.ChecksumFields
		Mode                        fs.FileMode
		Seal                        bool
	}
}

func (s rememberedSpec) current() job.Spec {
	spec := job.Spec{Roster: s.Roster, Peers: s.Peers, ChunkSize: s.ChunkSize, PieceChunks: s.PieceChunks, Rule: s.Rule,
		Declaration: s.Declaration, SealPages: s.SealPages, Seed: s.Seed}
	for _, old := range s.Files {
		spec.Files = append(spec.Files, dataset.File{Name: old.Name, Size: old.Size, Object: old.Object, Version: old.Version,
			Checksum: old.Checksum.Pack(), Mode: old.Mode, Link: dataset.LinkTo(old.Link), Seal: old.Seal})
	}
	return spec
}

// recall returns the copy that lastNight describes, or nil.
func recall(out string) (*Replica, error) {
	was, err := lastNight.Read(out)
	if disk.Missing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	j, err := job.New(was.Spec.current())
	if err != nil {
		return nil, nil
	}
	return &Replica{Job: j, phase: published, out: out, root: out, settled: was.Settled, intact: intact.Of(was.Intact)}, nil
}
