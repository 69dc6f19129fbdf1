package state

import (
	"bytes"
	"os"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// A Spare is a small log of one job whose blocks are taken in advance, so that it can still be written when the disk is full.
type Spare struct {
	folder Folder
	name   Name
	framer Framer
	size   int64
}

// OpenSpare returns the records that a job has saved, and discards any other job's. It grows the file to a size if the disk has room.
func (s Folder) OpenSpare(name Name, job dataset.Hash, size int64) (spare *Spare, records [][]byte) {
	spare = &Spare{folder: s, name: name, framer: NewFramer(job)}
	old, _ := disk.ReadFile(s.FS, s.Path(name)) // what cannot be read is lost
	_, _ = spare.framer.Scan(bytes.NewReader(old), len(old), func(payload []byte) { records = append(records, bytes.Clone(payload)) })
	spare.size = int64(len(old))
	if blank := bytes.Count(old, []byte{delimiter}) == len(old); spare.size < size || !blank && len(records) == 0 {
		spare.size = max(spare.size, size)
		_ = spare.Save(records) // a disk that is full already keeps as much as it has taken
	}
	return spare, records
}

// Save overwrites the log with as many of the records as fit. They must begin with those that it has, so that a power cut can spoil none of these.
func (s *Spare) Save(records [][]byte) error {
	var frames []byte
	for _, record := range records {
		if int64(len(frames))+s.framer.Size(record) > s.size {
			break
		}
		frames = s.framer.Append(frames, nil, record)
	}
	file, err := s.folder.FS.OpenFile(s.folder.Path(s.name), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(append(frames, bytes.Repeat([]byte{delimiter}, int(s.size)-len(frames))...), 0)
	if len(records) == 0 || err != nil && !disk.Full(err) {
		return err
	} else if err := file.Sync(); err != nil {
		return err
	}
	return s.folder.FS.SyncDir(s.folder.Dir)
}
