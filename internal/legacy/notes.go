package legacy

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// The note state.Converted lists the records whose facts are in the log. It only saves time, since to add them again does no harm.

func (r record) key() []byte { return binary.BigEndian.AppendUint64(r.id[:], uint64(r.size)) }

func wereConverted(home state.Folder, records []record) (bool, error) {
	note, err := home.ReadMemo(state.Converted)
	if note == nil {
		return false, err
	}
	_, logged, err := disk.Stat(home.FS, home.Path(state.Facts))
	return logged && !slices.ContainsFunc(records, func(r record) bool { return !bytes.Contains(note.Body, r.key()) }), err
}

func noteConverted(home state.Folder, records []record) error {
	var keys []byte
	for _, r := range records {
		keys = append(keys, r.key()...)
	}
	return disk.UnlessFull(home.WriteMemo(state.Converted, state.Memo{Body: keys}))
}

// readReader returns the member that made a job's reads, as release a45b5564 has noted it. That release kept one note for all of an output's
// jobs, or an agent's versions, and replaced it when another member was given the disk. It then dropped the reads of the job at work, and of no other.
func readReader(home state.Folder, r record) (string, error) {
	locked, note := home.Locked(), state.Bytes(state.Reader)
	name, err := note.ReadIfAny(locked.Out)
	if name == nil {
		return facts.FirstOwner.Name, err
	} else if r.inPlace && locked.Out == home.Out {
		return string(name), err
	}
	noted, err := note.Written(locked.Out)
	journal, _, _ := disk.Stat(home.FS, state.Journal.In(r.dir))
	if err != nil || journal.Modified <= noted {
		return "", err
	}
	return string(name), nil
}

// readRetimed returns, by name, the later times of writing under which the fleet read a finished copy's objects again and found the same bytes.
func readRetimed(out string, id dataset.Hash) (map[string]uint32, error) {
	note, err := state.Gob[struct {
		Store   dataset.Hash
		Written map[string]uint32
	}](state.Retimed).ReadIfAny(out)
	if note.Store != id {
		return nil, err
	}
	return note.Written, err
}

// A lastNight is what release 0790001 kept of a published job while the next was under way. It has the types that gob expects.
type lastNight struct {
	Settled map[int]dataset.Hash
	Spec    struct {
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
}

// LastNight reads the record that release 0790001 kept of the copy at an output while it made the next.
func LastNight(out string) (depot.Past, error) {
	note, err := state.Gob[lastNight](state.LastNight).Read(out)
	if err != nil {
		return depot.Past{}, err
	}
	s := note.Spec
	spec := job.Spec{Roster: s.Roster, Peers: s.Peers, ChunkSize: s.ChunkSize, PieceChunks: s.PieceChunks, Rule: s.Rule,
		Declaration: s.Declaration, SealPages: s.SealPages, Seed: s.Seed}
	files := dataset.NewPacker(len(s.Files))
	for _, f := range s.Files {
		files.Add(dataset.File{Name: f.Name, Size: f.Size, Object: f.Object, Version: f.Version,
			Checksum: f.Checksum.Pack(), Mode: f.Mode, Link: dataset.LinkTo(f.Link), Seal: f.Seal})
	}
	spec.Files = files.List()
	j, err := job.New(spec)
	if err != nil {
		return depot.Past{}, depot.ErrBadRecord
	}
	past := store.Past{ID: j.ID}
	for piece := range j.Layout.Pieces() {
		if root, settled := note.Settled[piece]; settled {
			past.Pieces = append(past.Pieces, store.Piece{Index: piece, Root: root, Settled: true})
		}
	}
	return depot.Past{Past: past, Job: j}, nil
}
