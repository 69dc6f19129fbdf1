package store_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/store"
)

// It is not parallel, as the limit is the whole process's.
func TestManyFilesAreWrittenWithFewDescriptors(t *testing.T) {
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 64, Max: usual.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	var files []dataset.File
	for i := range 80 {
		files = append(files, dataset.File{Name: fmt.Sprintf("%02d", i), Size: 200})
	}
	at, j := onDisk(t), newJob("1", files...)
	s, _ := at.open(j)
	at.writeAll(s, j)
}

func TestALimitOfTheSystemNamesTheWayOn(t *testing.T) {
	t.Parallel()
	for errno, advice := range map[syscall.Errno]string{syscall.EMFILE: "ulimit -n", syscall.ENAMETOOLONG: "shorter", syscall.ETXTBSY: "stop that program"} {
		at, mem := inMemory(t)
		j := tree("1")
		failOn(mem, "open", "/journal", errno)
		_, _, err := store.Open(store.Options{FS: mem, Out: at.out, Job: j.id, Layout: j.layout})
		refused(t, err, advice)
	}
}

func TestAFoldersTimeIsSyncedOnceItIsSet(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := datedTree("1", second)
	var mu sync.Mutex
	var unsynced []string
	mem.SetHook(func(op, name string) error {
		mu.Lock()
		defer mu.Unlock()
		if op == "utimes" && (name == at.out+"/b" || name == at.state("data/b/void")) {
			unsynced = append(unsynced, name)
		} else if op == "syncdir" {
			unsynced = slices.DeleteFunc(unsynced, func(folder string) bool { return folder == name })
		}
		return nil
	})
	at.finish(j)
	equal(t, "unsynced after a sync", len(unsynced), 0)
	must(t, mem.Remove(at.out+"/b/big"))
	at.finish(j)
	equal(t, "unsynced after a repair", len(unsynced), 0)
}
