package carry

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"

	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/state"
)

var (
	recordNote = state.Gob[record]("note-local-copies")
	passedNote = state.Gob[passing]("note-local-passed")
)

// startNote is all that release e4c7020e kept. It was written just before the copies were made.
const startNote state.Name = "note-carried"

// A record lists the copies that were put in a version, by name.
type record struct {
	From  string // the name of the version that the last trip came from
	Files map[string]file
	// Coming has the copies that are being renamed into place. After a stop, each name may have that copy or what it had before.
	Coming map[string]file
}

// A file is one local file, as it was carried.
type file struct {
	From         string // the name of the version that it came from
	Sum          digest.Sum
	Source, Copy stamp
}

// A stamp shows, without a read, that nobody has touched a file. The zero stamp fits no file.
type stamp struct {
	ID                      uint64
	Size, Modified, Changed int64
}

func stampOf(info disk.Info) stamp { return stamp{info.ID, info.Size, info.Modified, info.Changed} }

func (s stamp) fits(fsys disk.FS, path string, info disk.Info) bool {
	return s != stamp{} && s == stampOf(info) && !fsys.HidesWrites(filepath.Dir(path))
}

// holds reports whether path has the carried bytes. They are read unless one of the file's stamps fits.
func (f file) holds(fsys disk.FS, path string) bool {
	info, err := fsys.Stat(path)
	if err != nil || info.Size != f.Copy.Size {
		return false
	} else if f.Copy.fits(fsys, path, info) || f.Source.fits(fsys, path, info) {
		return true
	}
	sum, err := sumOf(fsys, path)
	return err == nil && sum == f.Sum
}

// isCopy reports whether path is the copy that was made, and nobody has written it since. A chmod or a backup's link is no write,
// and nor is a restore, which may cut the time to its second.
func (f file) isCopy(fsys disk.FS, path string) bool {
	info, err := fsys.Stat(path)
	return err == nil && (info.Modified == f.Copy.Modified || info.Modified == f.Copy.Modified/1e9*1e9) && f.holds(fsys, path)
}

// sumOf hashes a file's bytes, or a link's target, together with its type.
func sumOf(fsys disk.FS, path string) (sum digest.Sum, err error) {
	info, err := fsys.Stat(path)
	if err != nil {
		return sum, err
	}
	h := digest.NewHash()
	if io.WriteString(h, info.Type.String()+info.Link); info.Type&fs.ModeType == 0 {
		f, err := fsys.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return sum, err
		}
		defer f.Close()
		if _, err := io.CopyBuffer(h, io.NewSectionReader(f, 0, math.MaxInt64), make([]byte, min(info.Size+1, 1<<20))); err != nil {
			return sum, err
		}
	}
	return digest.Sum(h.Sum(nil)), nil
}

func sameBytes(fsys disk.FS, one, other string) bool {
	ours, err1 := fsys.Stat(one)
	theirs, err2 := fsys.Stat(other)
	if err1 != nil || err2 != nil || ours.Size != theirs.Size {
		return false
	}
	x, err1 := sumOf(fsys, one)
	y, err2 := sumOf(fsys, other)
	return err1 == nil && err2 == nil && x == y
}

// readRecord returns a version's record, as the disk bears it out after a stop.
func readRecord(folder state.Folder) (record, error) {
	r, err := recordNote.ReadIn(folder)
	if disk.Missing(err) {
		err = nil
	}
	if r.Files == nil {
		r.Files = map[string]file{}
	}
	for name, f := range r.Coming {
		if f.isCopy(folder.FS, folder.Out+name) {
			f.Source = stamp{} // so it is copied again, since its name may not be durable yet
			r.Files[name] = f
		}
	}
	r.Coming = nil
	return r, err
}

// adoptEarlierCopies adds to an empty record the copies that release e4c7020e has made. That kept no list of them,
// so a file counts only if nobody has touched it since To was offered, or if its bytes are the original's.
func (t Trip) adoptEarlierCopies(folder state.Folder, r record) {
	began, err := folder.FS.Stat(folder.Path(startNote))
	for i := 0; i < len(t.Names) && err == nil && r.From == ""; i++ {
		if info, err := t.FS.Stat(t.To + t.Names[i]); err == nil && info.Modified <= began.Modified &&
			(info.Changed <= t.Offered || sameBytes(t.FS, t.To+t.Names[i], t.From+t.Names[i])) {
			if sum, err := sumOf(t.FS, t.To+t.Names[i]); err == nil {
				r.Files[t.Names[i]] = file{From: filepath.Base(t.From), Sum: sum, Copy: stampOf(info)}
			}
		}
	}
}

// Bequeath makes the copies in a version its own files, if they came from one that has lost the originals.
// They may be the last, so they leave the record: no trip then deletes or replaces them, and pruning sets them aside.
func Bequeath(fsys disk.FS, to, lost string) error {
	folder := state.At(fsys, to)
	r, err := readRecord(folder)
	if err != nil { // a record that cannot be read lets nothing be deleted
		return nil
	}
	known := len(r.Files)
	maps.DeleteFunc(r.Files, func(name string, f file) bool { return f.From == filepath.Base(lost) && f.holds(fsys, to+name) })
	if len(r.Files) == known {
		return nil
	}
	return recordNote.WriteIn(folder, r)
}

// LastCameFrom reports whether the last trip to a version came from another.
func LastCameFrom(to, from string) bool {
	r, _ := recordNote.Read(to)
	return r.From == filepath.Base(from)
}

// A Receipt lists the files of a version that the next one has received. The zero Receipt lists none.
type Receipt struct {
	from  state.Folder
	files map[string]file
}

// A passing is a Receipt on the disk. It holds only until its version comes into use again, since the later one may then go first.
type passing struct {
	Turn  int
	Files map[string]file
}

// Save lets those files be deleted with their version, whose last turn in use has this number. If it fails, some of them are set aside instead.
func (r Receipt) Save(turn int) error {
	if len(r.files) == 0 {
		return nil
	}
	return passedNote.WriteIn(r.from, passing{turn, r.files})
}
