package vault

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/folder"
)

// GeneratedName is the name of a generated single file.
const GeneratedName = "archive.bin"

// generated is pseudo-random data that is computed when read. Its bytes and
// ETags depend only on names, sizes and the seed, so any number of vaults can
// serve it as one.
type generated struct {
	seed    uint64
	single  string
	files   map[string]dataset.File
	inside  map[string][]dataset.File // by folder
	folders []string
}

// Generate returns one file of pseudo-random bytes, named GeneratedName.
func Generate(size int64, seed uint64) Data {
	g := newGenerated(seed)
	g.single = GeneratedName
	g.add(GeneratedName, size)
	return g
}

// GenerateTree returns a tree of pseudo-random files that add up to size. It is
// skewed as reference archives are: three fifths lie in the first file, the
// others shrink quickly, and with three files or more the last is empty.
func GenerateTree(size int64, files int, seed uint64) Data {
	const filesPerFolder = 500
	g := newGenerated(seed)
	// Each remaining file i takes a part in proportion to 1/(i(i+1)), and those
	// parts add up to last/(last+1).
	rest, last := size/5*2, int64(max(files-2, 1))
	left := size
	for i := int64(1); i < int64(files); i++ {
		var n int64
		if i <= last {
			n = (rest + rest/last) / (i * (i + 1))
		}
		folder := fmt.Sprintf("part%02d/", i/filesPerFolder)
		if len(g.inside[folder]) == 0 {
			g.folders = append(g.folders, folder)
		}
		g.add(fmt.Sprintf("%sfile%05d.bin", folder, i), n)
		left -= n
	}
	g.add(GeneratedName, left)
	return g
}

func newGenerated(seed uint64) *generated {
	return &generated{seed: seed, files: map[string]dataset.File{}, inside: map[string][]dataset.File{}}
}

func (g *generated) add(name string, size int64) {
	f := dataset.File{Name: name, Size: size, Version: folder.ETag(g.seed, size, name)}
	folder, _ := path.Split(name)
	g.files[name], g.inside[folder] = f, append(g.inside[folder], f)
}

func (g *generated) FolderMode(string) (fs.FileMode, error) { return 0, nil }

func (g *generated) Single() string { return g.single }

func (g *generated) Folder(_, prefix string) ([]dataset.File, error) {
	files, ok := g.inside[prefix]
	if !ok || g.single != "" {
		return nil, fs.ErrNotExist
	}
	if prefix == "" {
		files = slices.Clip(files)
		for _, folder := range g.folders {
			files = append(files, dataset.File{Name: strings.TrimSuffix(folder, "/"), Mode: fs.ModeDir})
		}
	}
	return files, nil
}

func (g *generated) Open(name string) (*Object, error) {
	f, ok := g.files[name]
	if !ok {
		return nil, fs.ErrNotExist
	}
	key := sha256.Sum256(fmt.Appendln(nil, g.seed, name))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		return nil, err
	}
	return &Object{File: f, ReaderAt: io.NewSectionReader(keystream{block}, 0, f.Size)}, nil
}

// A keystream is AES in counter mode: fast, and it can start anywhere.
type keystream struct{ block cipher.Block }

func (k keystream) ReadAt(p []byte, off int64) (int, error) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(off/aes.BlockSize))
	stream := cipher.NewCTR(k.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:off%aes.BlockSize])
	clear(p)
	stream.XORKeyStream(p, p)
	return len(p), nil
}
