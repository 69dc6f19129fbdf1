package state

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"mete/internal/disk"
)

// A machine whose claim has lapsed may have calls under way, or writes in its cache, and those can arrive at any later time.
// Each names a path, or a file or folder that the machine had open. So the next holder begins a new generation: it gives
// all that holds saved data a name that was never used, and makes its own copy of each file and folder. A late call then finds nothing.
//
// Only a lapse begins a generation. Until then the names are those of the catalog, and afterwards they start with its number.

// generations is a folder with an empty folder for each generation, named by its number. The highest counts.
const generations Name = "generations"

// renewed reports whether a name changes with each generation. The names by which processes find each other do not.
func (n Name) renewed() bool { return slices.Contains(renewedNames, n) }

var renewedNames = append(OfJob(), Facts, FactsCopy, Archive, Archiving, Publishing, Published, Lifted, Replaced)

func (n Name) ofGeneration(generation int) string {
	if generation == 0 {
		return string(n)
	}
	return fmt.Sprint(generation, "-", n)
}

// In returns where the name is in a state folder.
func (n Name) In(dir string) string {
	if !n.renewed() {
		return filepath.Join(dir, string(n))
	}
	entries, err := os.ReadDir(generations.In(dir))
	if err != nil && !disk.Missing(err) && !errors.Is(err, fs.ErrPermission) {
		// No call takes this path. An earlier generation's would be missing, and the caller would fetch its data again.
		return filepath.Join(dir, string(n)+"\x00")
	}
	var numbers []string
	for _, entry := range entries {
		numbers = append(numbers, entry.Name())
	}
	return filepath.Join(dir, n.ofGeneration(highest(numbers)))
}

func highest(numbers []string) (n int) {
	for _, number := range numbers {
		next, _ := strconv.Atoi(number)
		n = max(n, next)
	}
	return n
}

// AfterLapse begins a new generation in each state folder that the output's lock covers, if a claim has lapsed since that
// last succeeded. It first calls settle, which completes any move to or from that folder's output. The caller holds the lock.
func (s Folder) AfterLapse(settle func(Folder) error) error {
	locked := s.Locked()
	if _, lapsed, err := disk.Stat(locked.FS, locked.Path(Lapsed)); !lapsed {
		return err
	}
	covered, err := s.covered()
	for i := 0; i < len(covered) && err == nil; i++ {
		if err = settle(covered[i]); err == nil {
			err = covered[i].beginGeneration()
		}
	}
	if errors.As(err, new(uncopiedError)) {
		return fmt.Errorf("another machine stalled while it had %s, and may still write to the files that it had open. mete works on its own copies of those, "+
			"but %w. Mend that and run again, or if you are sure that mete has ended on that machine, remove %s; nothing saved is lost", locked.Out, err, locked.Path(Lapsed))
	} else if err != nil {
		return err
	}
	return locked.Remove(Lapsed)
}

// covered returns the state folders that share this one's lock: its own, or those of all an agent's versions.
func (s Folder) covered() (all []Folder, err error) {
	if s.Locked().Out == s.Out {
		return []Folder{s}, nil
	}
	names, err := s.FS.ReadDir(filepath.Dir(s.Out))
	for _, name := range names {
		hidden, isState := strings.CutSuffix(name, dirSuffix)
		if out := filepath.Join(filepath.Dir(s.Out), strings.TrimPrefix(hidden, ".")); isState && Owned(out) && !Unrecognised(out) {
			all = append(all, At(s.FS, out))
		}
	}
	return all, err
}

// An uncopiedError means that all files have their new names, but some are still those that the other machine had open.
type uncopiedError struct{ error }

func (e uncopiedError) Unwrap() error { return e.error }

// beginGeneration may be cut short, and the next call then takes over the files of both generations. It needs room for one file at a time.
func (s Folder) beginGeneration() error {
	numbers, err := s.FS.ReadDir(s.Path(generations))
	if err != nil && !disk.Missing(err) {
		return err
	}
	next := highest(numbers) + 1
	if err := s.MakeFolders(filepath.Join(s.Path(generations), strconv.Itoa(next))); err != nil {
		return disk.Explain(err)
	}
	if err := errors.Join(s.FS.SyncDir(s.Path(generations)), s.FS.SyncDir(s.Dir)); err != nil {
		return disk.Fatal(err)
	}
	r := renewal{Folder: s, names: map[uint64]int{}, copies: map[uint64]string{}}
	for _, pass := range []func(from, to string) error{r.count, r.move} {
		if err := r.eachEarlier(next, pass); err != nil {
			return disk.Explain(err)
		}
	}
	for _, number := range numbers {
		_ = s.FS.Remove(filepath.Join(s.Path(generations), number)) // it counts for nothing now
	}
	return r.uncopied
}

// A renewal moves the files of earlier generations into the newest.
type renewal struct {
	Folder
	names    map[uint64]int    // by inode: how many of its names are being moved, if it has several
	copies   map[uint64]string // by inode: the copy of such a file
	uncopied error
}

// eachEarlier calls do with the path that each name had in each earlier generation, newest first, and the path that it has now.
func (r *renewal) eachEarlier(generation int, do func(from, to string) error) error {
	present, err := r.FS.ReadDir(r.Dir)
	for earlier := generation - 1; earlier >= 0 && err == nil; earlier-- {
		for _, name := range renewedNames {
			if was := name.ofGeneration(earlier); err == nil && slices.Contains(present, was) {
				err = do(filepath.Join(r.Dir, was), filepath.Join(r.Dir, name.ofGeneration(generation)))
			}
		}
	}
	return err
}

func (r *renewal) count(root, _ string) error {
	return disk.Walk(r.FS, root, func(_ string, info disk.Info) error {
		if info.Type == 0 && info.Links > 1 {
			r.names[info.ID]++
		}
		return nil
	})
}

// move gives a file or a tree its new path. Each file is durable there before it loses the old one.
func (r *renewal) move(from, to string) error {
	info, exists, err := disk.Stat(r.FS, from)
	if !exists {
		return err
	}
	taken, moved, err := disk.Stat(r.FS, to)
	switch {
	case err != nil:
		return err
	case info.Type.IsDir() && (!moved || taken.Type.IsDir()):
		err = r.moveFolder(from, to, moved)
	case moved: // a renewal that was cut short has made this copy, or else a late call has made the old name again
	case info.Type != 0 || r.uncopied != nil || r.copies[info.ID] == "" && info.Links > max(r.names[info.ID], 1):
		err = r.rename(from, to) // a file that shares its inode with a finished copy is never written
	default:
		if err = r.copy(from, to, info); err != nil && !errors.Is(err, disk.ErrBroken) && !errors.Is(err, ErrLockLost) {
			r.uncopied, err = uncopiedError{fmt.Errorf("can't copy %s: %w", to, err)}, r.rename(from, to)
		}
	}
	if err != nil {
		return err
	}
	return disk.RemoveAll(r.FS, from)
}

func (r *renewal) moveFolder(from, to string, made bool) error {
	if !made && r.uncopied != nil {
		return r.rename(from, to)
	} else if !made {
		if err := r.FS.Mkdir(to); disk.Full(err) {
			r.uncopied = uncopiedError{fmt.Errorf("can't copy %s: %w", to, err)}
			return r.rename(from, to)
		} else if err != nil {
			return err
		}
	}
	if err := r.FS.SyncDir(filepath.Dir(to)); err != nil {
		return disk.Fatal(err)
	}
	defer r.FS.Unprotect(from)()
	children, err := r.FS.ReadDir(from)
	for i := 0; i < len(children) && err == nil; i++ {
		err = r.move(filepath.Join(from, children[i]), filepath.Join(to, children[i]))
	}
	return cmp.Or(err, disk.Fatal(r.FS.SyncDir(to)))
}

func (r *renewal) rename(from, to string) error {
	defer r.FS.Unprotect(from)()
	if err := r.FS.Move(from, to); err != nil {
		return err
	}
	return disk.Fatal(r.FS.SyncDir(filepath.Dir(to)))
}

// copy makes a new inode, or links to the one that it has made for another name of the file.
func (r *renewal) copy(from, to string, info disk.Info) error {
	if first := r.copies[info.ID]; first != "" {
		if r.names[info.ID]--; r.names[info.ID] == 0 { // the disk may now use the number again
			delete(r.copies, info.ID)
		}
		return cmp.Or(r.FS.Link(first, to), disk.Fatal(r.FS.SyncDir(filepath.Dir(to))))
	}
	temp := r.Path(Name(rand.Text() + disk.TempSuffix))
	err := disk.Replace(r.FS, to, temp, func(f disk.File) error {
		access, err := disk.AccessOf(r.FS, from, info)
		if err == nil && info.Size > 0 {
			err = f.Reserve(info.Size)
		}
		if err == nil {
			err = disk.CopyInto(r.FS, f, from)
			_, _ = r.FS.SetAccess(temp, access), r.FS.SetTime(temp, info.Modified) // some disks keep neither
		}
		return err
	})
	if err == nil && info.Links > 1 {
		r.copies[info.ID] = to
		r.names[info.ID]--
	}
	return err
}
