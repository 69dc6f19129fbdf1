package folder_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/knownbug"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

// anImage is data whose files have no change times.
type anImage struct{ vault.Data }

func (d anImage) Open(name string) (*vault.Object, error) {
	o, err := d.Data.Open(name)
	if err == nil {
		o.Dated = true
	}
	return o, err
}

func (d anImage) Folder(top, prefix string) ([]dataset.File, error) {
	files, err := d.Data.Folder(top, prefix)
	for i := range files {
		files[i].Dated = true
	}
	return files, err
}

func TestAVaultInMemoryServesItsHashes(t *testing.T) {
	t.Parallel()
	path := inMemory(t) + "/a"
	Must(t, os.WriteFile(path, []byte("0"), 0o644))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	Must(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	Must(t, err)
	defer unix.Munmap(mapped)
	mapped[0] = '1'
	data, err := vault.OnDisk(path)
	Must(t, err)
	v, err := vault.New(vault.Config{Data: data, Digest: true})
	Must(t, err)
	src := MustNew(t, strings.TrimSuffix(Serve(t, v), "/")+v.Path())
	before := MustList(t, src)[0]

	mapped[0] = '2'
	var broken error
	if MustList(t, src)[0].Same(before) {
		broken = errors.New("the file has other bytes under the same ETag and hash")
	}
	knownbug.Expect(t, "vault-trusts-fine-times", broken)
}

func TestAVaultVouchesForNoVersionThatHasNoChangeTime(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Must(t, os.WriteFile(dir+"/a", []byte("monday"), 0o644))
	for _, path := range []string{dir, dir + "/a"} {
		data, err := vault.OnDisk(path)
		Must(t, err)
		data = anImage{data}
		v, err := vault.New(vault.Config{Data: data})
		Must(t, err)
		if f := MustList(t, MustNew(t, strings.TrimSuffix(Serve(t, v), "/")+v.Path()))[0]; !source.VersionIsMtime(f) {
			t.Errorf("a reader would trust %+v", f)
		}
		for _, c := range []vault.Config{{Data: data, Digest: true}, {Data: data, SealPieceChunks: 1}} {
			if _, err := vault.New(c); err == nil || !strings.Contains(err.Error(), "mete seal") {
				t.Errorf("a vault that would keep hashes under such a version started with %v", err)
			}
		}
	}
}

func TestAVaultThatLeavesOutInodesGivesItsFormerETags(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Must(t, os.WriteFile(dir+"/a", []byte("monday"), 0o644))
	for _, path := range []string{dir, dir + "/a"} {
		serve := func(inodesMadeUp bool) source.Source {
			data, err := vault.OnDisk(path)
			if Must(t, err); inodesMadeUp {
				data.(remountable).MakeUpInodes()
			}
			v, err := vault.New(vault.Config{Data: data})
			Must(t, err)
			return MustNew(t, strings.TrimSuffix(Serve(t, v), "/")+v.Path())
		}
		was, src := MustList(t, serve(false))[0], serve(true)
		is := MustList(t, src)[0]
		if former := src.Traits().FormerVersion(t.Context(), is); is.Same(was) || former != was.Version {
			t.Errorf("%s has become %s, which is said to have been %s", was.Version, is.Version, former)
		}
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
			_, err = vault.Files(data)
			Must(t, err)
			data.(remountable).MakeUpInodes()
			time.Sleep(after)
			if files, err := vault.Files(data); err != nil || !files[0].Dated {
				t.Errorf("it still vouches for %+v (%v)", files, err)
			}
		}
	})
}
