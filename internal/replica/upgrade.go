package replica

import (
	"io/fs"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/state"
)

// This file reads the record of a copy that release 0790001 was replacing, so that its files are known for mete's own.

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
	return &Replica{Job: j, phase: published, out: out, root: out, settled: was.Settled}, nil
}
