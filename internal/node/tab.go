package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"mete/internal/store"
)

// A tab counts the reads that come before there is a job, and so a store, to count
// them in: parts of a seal, and a job that gave way. It is a file with a byte for each chunk.
type tab string

func tabOf(out string) tab { return tab(filepath.Join(store.StateDir(out), "tab")) }

// CarryReads counts a job's reads against the next that is resolved for its output.
func CarryReads(out string, chunks int64) error { return tabOf(out).charge(int(chunks)) }

// charge is durable when it returns. Where there is no state folder yet, it does nothing.
func (t tab) charge(chunks int) error {
	f, err := os.OpenFile(string(t), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, chunks))
	return errors.Join(err, f.Sync(), f.Close(), store.OS.SyncDir(filepath.Dir(string(t))))
}

func (t tab) count() int64 {
	info, err := os.Stat(string(t))
	if err != nil {
		return 0
	}
	return info.Size()
}

// refund may fail: the count is then too high, which is the safe side.
func (t tab) refund(chunks int) { os.Truncate(string(t), max(t.count()-int64(chunks), 0)) }
