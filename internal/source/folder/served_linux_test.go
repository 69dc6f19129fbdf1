package folder_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/tripwire"
	"mete/internal/vault"
)

// mapFile maps a file's first byte for writing, and reads it. On tmpfs, a write to that byte then moves no time.
func mapFile(t *testing.T, path string) (mapped []byte, unmap func()) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	Must(t, err)
	defer file.Close()
	mapped, err = unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	Must(t, err)
	if mapped[0] == 0 {
		t.Fatal("the file starts with a zero")
	}
	return mapped, func() { _ = unix.Munmap(mapped) }
}

func TestAVaultInMemoryServesItsHashes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                        string
		mappedFirst, unmap, restart bool
	}{
		{name: "mapped all along", mappedFirst: true},
		{name: "mapped before the first listing, and then given up", mappedFirst: true, unmap: true},
		{name: "mapped between the listings"},
		{name: "mapped and given up between the listings", unmap: true},
		{name: "written while the vault is down", unmap: true, restart: true},
	} {
		for _, single := range []string{"", "/a"} {
			dir := inMemory(t)
			Must(t, os.WriteFile(dir+"/a", []byte("1"), 0o644))
			serve := func() source.Source {
				data, err := vault.OnDisk(dir + single)
				Must(t, err)
				v, err := vault.New(vault.Config{Data: data, Digest: true})
				Must(t, err)
				return MustNew(t, strings.TrimSuffix(Serve(t, v), "/")+v.Path())
			}
			var mapped []byte
			var unmap func()
			if c.mappedFirst {
				mapped, unmap = mapFile(t, dir+"/a")
			}
			src := serve()
			before := MustList(t, src)[0]
			if again := MustList(t, serve())[0]; !again.Same(before) || source.VersionIsMtime(before) {
				t.Errorf("%s: an unchanged file is listed as %+v, and by another vault as %+v", c.name, before, again)
			}
			if !c.mappedFirst {
				mapped, unmap = mapFile(t, dir+"/a")
			}
			if mapped[0] = '2'; c.unmap {
				unmap()
			} else {
				defer unmap()
			}
			if c.restart {
				src = serve()
			}
			want := fmt.Sprintf("%x", sha256.Sum256([]byte("2")))
			if after := MustList(t, src)[0]; after.Version == before.Version || !strings.Contains(fmt.Sprint(after.Checksum), want) {
				t.Errorf("%s: the file was %+v, and with other bytes is %+v", c.name, before, after)
			}
		}
	}
}

func TestAVaultInMemoryServesNoOtherBytesUnderAVersion(t *testing.T) {
	t.Parallel()
	path := inMemory(t) + "/a"
	content := bytes.Repeat([]byte("0123456789a"), 30_000)
	Must(t, os.WriteFile(path, content, 0o644))
	mapped, unmap := mapFile(t, path)
	defer unmap()
	data, err := vault.OnDisk(path)
	Must(t, err)
	o, err := data.Open("a")
	Must(t, err)
	defer o.Close()
	got, err := io.ReadAll(iotest.HalfReader(io.NewSectionReader(o, 7, o.Size)))
	if Must(t, err); !bytes.Equal(got, content[7:]) {
		t.Error("the vault gave other bytes than the file's")
	}
	mapped[0] = 'x'
	if n, err := o.ReadAt(make([]byte, 2), 0); n > 0 || !errors.Is(err, source.ErrChanged) {
		t.Errorf("a read of the old version gave %d bytes, and %v", n, err)
	}
}

// This test is not parallel, since a process that another test starts would hold the file open for a moment.
func TestAFileThatIsLeftAloneKeepsItsMark(t *testing.T) {
	path := inMemory(t) + "/a"
	Must(t, os.WriteFile(path, []byte("1"), 0o644))
	file, err := os.Open(path)
	Must(t, err)
	defer file.Close()
	if first, second := tripwire.MarkOf(file), tripwire.MarkOf(file); !second.Proves(first) {
		spare, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		unix.Close(spare)
		t.Errorf("the vault would hash the file for every listing: its marks are %d and %d (asking for an inotify instance gives: %v)", first, second, err)
	}
}

type remountable interface{ MakeUpInodes() }

func TestAVaultNoticesAnotherFileSystemOnItsDevice(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Must(t, os.WriteFile(dir+"/a", []byte("monday"), 0o644))
	faketime.Test(t, func(t *testing.T) {
		for path, after := range map[string]time.Duration{dir: 0, dir + "/a": time.Second} {
			data, err := vault.OnDisk(path)
			Must(t, err)
			before, err := vault.Files(data)
			Must(t, err)
			data.(remountable).MakeUpInodes()
			time.Sleep(after)
			if files, err := vault.Files(data); err != nil || files[0].Same(before[0]) {
				t.Errorf("the version still rests on the inode and times: %+v (%v)", files, err)
			}
		}
	})
}
