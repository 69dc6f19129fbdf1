package store_test

import (
	"io/fs"
	"testing"

	"mete/internal/dataset"
	"mete/internal/store"
)

func TestAFolderInThePlaceOfASharedFileIsNotReadOnly(t *testing.T) {
	t.Parallel()
	first, mem := inMemory(t)
	first.fs = cloneless{mem}
	second, third := site{t, first.fs, first.out + "2"}, site{t, first.fs, first.out + "3"}
	file := dataset.File{Name: "genes", Size: 10, Mode: 0o640}
	first.finish(newJob("1", file))
	second.followOn(newJob("2", file), first.out+"/genes", first.out)
	equal(t, "the shared file's mode", second.access("genes").Perm, 0o440)

	j := newJob("3", dataset.File{Name: "genes", Mode: fs.ModeDir | 0o755})
	s, _, err := store.Open(store.Options{FS: third.fs, Out: third.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: second.out}})
	must(t, err)
	defer s.Close()
	must(t, s.Publish())
	equal(t, "the folder's mode", third.access("genes").Perm, 0o755)
}
