package node

import (
	"bytes"
	"sync"

	"mete/internal/disk"
	"mete/internal/protocol/verify"
	"mete/internal/state"
	"mete/internal/wire"
)

// spareFarewells keep who has finished and who is waited for, if the disk has no room for that in the job's own record.
// A member that is run again after its fleet has left would otherwise stay for ever.
type spareFarewells struct {
	adding  sync.Mutex
	records [][]byte

	saving sync.Mutex
	file   *state.Spare
	saved  int // once that is above 0 the file is kept up to date, since its records are replayed after the job's own
}

// bytesPerMember holds its farewell, and some records of waiting for it.
const bytesPerMember = 160

// openSpareFarewells returns nil for a node that never waits for members. It comes before the job takes any room.
func openSpareFarewells(cfg Config) *spareFarewells {
	if cfg.Linger == Forever || cfg.Follows() || cfg.Job.Peers < 2 {
		return nil
	}
	folder, err := state.FolderOf(disk.OS, cfg.Out)
	if err != nil { // the store reports that
		return nil
	}
	blocks := (int64(cfg.Job.Peers)*bytesPerMember + disk.Block - 1) / disk.Block
	file, records := folder.OpenSpare(state.Farewells, cfg.Job.ID, blocks*disk.Block)
	return &spareFarewells{file: file, records: records, saved: len(records)}
}

// add takes any record of the core's.
func (s *spareFarewells) add(record []byte) {
	if s == nil || len(record) > bytesPerMember || len(verify.Notes([][]byte{record})) == 0 {
		return
	} else if m, _ := wire.Decode(record[1:]); record[0] != verify.LeaveRecord && !isFarewell(m) {
		return
	}
	s.adding.Lock()
	defer s.adding.Unlock()
	s.records = append(s.records, bytes.Clone(record))
}

func isFarewell(m wire.Message) bool {
	_, ok := m.(*wire.Farewell)
	return ok
}

func (s *spareFarewells) all() [][]byte {
	if s == nil {
		return nil
	}
	s.adding.Lock()
	defer s.adding.Unlock()
	return s.records[:len(s.records):len(s.records)]
}

// save is part of each sync. needed says that the job's own record could not be written. After a failure the next sync tries again.
func (s *spareFarewells) save(needed bool) {
	if s == nil {
		return
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	if records := s.all(); (needed || s.saved > 0) && len(records) > s.saved && s.file.Save(records) == nil {
		s.saved = len(records)
	}
}

func (n *Node) saveFarewells() { n.spare.save(!n.saveInPlaceNotes()) }
