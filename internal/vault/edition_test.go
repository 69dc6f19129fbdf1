package vault

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source/folder"
)

func TestAVersionOutlastsAMountOnlyWithItsBytes(t *testing.T) {
	t.Run("the top disk", func(t *testing.T) {
		remount(t, func(mount, _ uint64) dataset.Mount { return dataset.Mount{ID: mount} })
	})
	t.Run("an inner disk", func(t *testing.T) {
		remount(t, func(mount, device uint64) dataset.Mount {
			return dataset.Mount{ID: 9, Disks: map[uint64]uint64{device: mount}}
		})
	})
}

func remount(t *testing.T, mountOf func(mount, device uint64) dataset.Mount) {
	dir := t.TempDir()
	root, err := folder.NewRoot(dir, true)
	must(t, err)
	e, stamp := newEditions(), folder.ETag("times that a power cut has kept")
	versionOf := func(mount uint64, last byte, sparse bool) string {
		data := make([]byte, segmentBytes+1)
		data[segmentBytes] = last
		file, err := os.Create(filepath.Join(dir, "a"))
		must(t, err)
		if sparse {
			_, err = file.WriteAt(data[segmentBytes:], segmentBytes)
		} else {
			_, err = file.Write(data)
		}
		must(t, err)
		must(t, file.Close())
		f, err := root.Open("a")
		must(t, err)
		defer f.Close()
		f.Version = stamp
		version, err := e.of(f, mountOf(mount, f.Device()))
		must(t, err)
		return version
	}
	first := versionOf(1, 'a', true)
	if dataset.WithoutSum(first) != stamp {
		t.Errorf("%s does not show that earlier releases called it %s", first, stamp)
	}
	if versionOf(2, 'a', false) != first {
		t.Error("the same bytes have a new version in a new mount")
	}
	if versionOf(3, 'b', true) == first {
		t.Error("other bytes have the old version in a new mount")
	}
}

func TestAVaultOnALocalDiskListsAndServesVersionsWithTheirHashes(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "a"), []byte("a"), 0o644))
	data, err := OnDisk(dir)
	must(t, err)
	byTimes, err := data.(disk).Root.Open("a")
	must(t, err)
	defer byTimes.Close()
	if data.(disk).Mount().ID == 0 || byTimes.Dated {
		t.Skip("this is no local disk whose change times are believed")
	}
	for range 2 {
		files, err := Files(data)
		must(t, err)
		served := get(t, newVault(t, Config{Data: data}), "/a", "r").Header().Get("ETag")
		if files[0].Version != served || served == byTimes.Version {
			t.Errorf("the file's times give %s, and it is listed as %s and served as %s", byTimes.Version, files[0].Version, served)
		}
	}
}

func TestABadBlockSpoilsOnlyItsOwnFile(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"bad", "sound"} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o644))
	}
	data, err := OnDisk(dir)
	must(t, err)
	byTimes, err := data.(disk).Root.Open("bad")
	must(t, err)
	defer byTimes.Close()
	if data.(disk).Mount().ID == 0 || byTimes.Dated {
		t.Skip("this is no local disk whose change times are believed")
	}
	data.(disk).editions.sumOf = func(f *folder.File) (uint64, error) {
		if f.Name == "bad" {
			return 0, syscall.EIO
		}
		return sumOf(f)
	}
	files, err := Files(data)
	must(t, err)
	v := newVault(t, Config{Data: data})
	if len(files) != 2 || get(t, v, "/sound", "r").Header().Get("ETag") != files[1].Version || get(t, v, "/bad", "r").Code < 500 {
		t.Errorf("the vault lists %v, and should serve only the sound one", files)
	}
}
