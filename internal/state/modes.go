package state

import (
	"io/fs"
	"os"
)

var modelessNote = Bytes(Modeless)

// ProbeModes reports whether an output's disk keeps the permissions that a file is given, and notes that for KeepsModes. The output must be locked.
func ProbeModes(out string) bool {
	probe, kept := LockFile.In(Dir(out)), true
	for _, mode := range []fs.FileMode{0o700, 0o600} {
		if os.Chmod(probe, mode) == nil {
			info, err := os.Stat(probe)
			kept = kept && (err != nil || info.Mode().Perm() == mode)
		}
	}
	switch { // if these fail, 'mete verify' reports the modes as they were last judged
	case kept == KeepsModes(out):
	case kept:
		_ = modelessNote.Remove(out)
	default:
		_ = modelessNote.Write(out, []byte{1})
	}
	return kept
}

// KeepsModes returns what ProbeModes last found. It writes nothing.
func KeepsModes(out string) bool {
	note, _ := modelessNote.Read(out)
	return note == nil
}
