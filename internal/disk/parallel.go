package disk

import (
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// This file spreads work on many files over all cores.

const (
	// longestRun is how many neighbouring files a worker takes at a time. Neighbours mostly share a folder.
	longestRun = 256
	// largeFolder is the number of names from which several workers share one folder.
	largeFolder = 4 * longestRun
)

// workers exceeds the number of cores, because a call on a cold cache waits for the disk.
func workers() int { return min(max(2*runtime.GOMAXPROCS(0), 16), 32) }

// Each calls do for each number from 0 to n-1, in parallel, and gives it a Keeping FS to use during that call.
// It stops at an error, and returns the one with the lowest number. On any FS but the machine's own it makes the
// calls in order on the caller's goroutine, so that a simulation can be replayed.
func Each(fsys FS, n int, do func(fsys FS, i int) error) error {
	crew := 1
	if _, real := fsys.(osFS); real {
		crew = max(min(n, workers()), 1)
	}
	var (
		run      = min(max(n/(4*crew), 1), longestRun)
		next     atomic.Int64
		mu       sync.Mutex
		failedAt = n
		failure  error
	)
	doRun := func(first int) {
		fsys, release := Keeping(fsys)
		defer release()
		for i := first; i < min(first+run, n); i++ {
			if err := do(fsys, i); err != nil {
				next.Store(int64(n))
				mu.Lock()
				if i < failedAt {
					failedAt, failure = i, err
				}
				mu.Unlock()
				return
			}
		}
	}
	work := func() {
		for {
			first := int(next.Add(int64(run))) - run
			if first >= n {
				return
			}
			doRun(first)
		}
	}
	var others sync.WaitGroup
	for range crew - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return failure
}

// A Visitor is given each entry of a tree, and an FS as by Each.
type Visitor func(fsys FS, name string, info Info) error

// WalkAll is Walk in parallel. It keeps no order, except that a folder comes before its contents.
func WalkAll(fsys FS, root string, visit Visitor) error {
	_, err := walkLevels(fsys, root, visit, func(_ FS, _ string, list func() error) error { return list() })
	return err
}

// SkipIfClosed returns fs.SkipDir if this user may not list a folder, or not reach what is in it.
func SkipIfClosed(fsys FS, folder string) error {
	names, err := fsys.ReadDir(folder)
	if len(names) > 0 {
		_, err = fsys.Stat(Join(folder, names[0]))
	}
	if errors.Is(err, fs.ErrPermission) {
		return fs.SkipDir
	}
	return nil
}

// walkLevels walks a tree one depth at a time, and returns the folders that it has entered at each depth.
// For each of them, around must call list, which visits what the folder holds.
func walkLevels(fsys FS, root string, visit Visitor, around func(fsys FS, path string, list func() error) error) (levels [][]string, err error) {
	var (
		mu, oneLarge sync.Mutex
		found        []string
	)
	meet := func(fsys FS, name string) error {
		info, exists, err := Stat(fsys, Join(root, name))
		if !exists {
			return err
		}
		if err = visit(fsys, name, info); errors.Is(err, fs.SkipDir) {
			return nil
		} else if err == nil && info.Type.IsDir() {
			mu.Lock()
			defer mu.Unlock()
			found = append(found, name)
		}
		return err
	}
	list := func(fsys FS, folder string) error {
		names, err := fsys.ReadDir(Join(root, folder))
		if err == nil && len(names) >= largeFolder {
			oneLarge.Lock() // which bounds the workers
			defer oneLarge.Unlock()
			return Each(fsys, len(names), func(fsys FS, i int) error { return meet(fsys, Join(folder, names[i])) })
		}
		for i := 0; i < len(names) && err == nil; i++ {
			err = meet(fsys, Join(folder, names[i]))
		}
		return err
	}
	for err = meet(fsys, ""); err == nil && len(found) > 0; {
		level := found
		slices.Sort(level)
		levels, found = append(levels, level), nil
		err = Each(fsys, len(level), func(fsys FS, i int) error {
			return around(fsys, Join(root, level[i]), func() error { return list(fsys, level[i]) })
		})
	}
	return levels, err
}

// Thin removes in parallel the entries below root that removable allows, and does not enter a folder that it
// refuses. It passes over whatever it cannot remove, so the caller must then look at what is left.
func Thin(fsys FS, root string, removable func(name string, info Info) bool) {
	levels, _ := walkLevels(fsys, root, func(fsys FS, name string, info Info) error {
		if info.Mount || !removable(name, info) {
			return fs.SkipDir
		} else if !info.Type.IsDir() && name != "" {
			_ = fsys.Remove(Join(root, name))
		}
		return nil
	}, func(fsys FS, path string, list func() error) error {
		defer fsys.Unprotect(path)()
		_ = list()
		return nil
	})
	for depth := len(levels) - 1; depth > 0; depth-- {
		_ = Each(fsys, len(levels[depth]), func(fsys FS, i int) error {
			_ = fsys.Remove(Join(root, levels[depth][i]))
			return nil
		})
	}
}

// Join is filepath.Join for a folder and a name that are clean already. Either may be empty.
func Join(folder, name string) string {
	if folder == "" || name == "" || folder == "/" {
		return folder + name
	}
	return folder + "/" + name
}
