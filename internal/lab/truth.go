package lab

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/vault"
)

// The truth is the dataset as the vault has it.
type truth struct {
	data       vault.Data
	files      []dataset.File
	sums       []dataset.Hash
	firstChunk map[string]int64 // by the vault's name for a file; a seal has none
	chunks     int64
}

func newTruth(v Vault, seed uint64) (*truth, error) {
	t := &truth{data: vault.Generate(v.Bytes, seed), firstChunk: map[string]int64{}}
	if v.Files > 0 {
		t.data = vault.GenerateTree(v.Bytes, v.Files, seed)
	}
	var err error
	if t.files, err = vault.Files(t.data); err != nil {
		return nil, err
	}
	for i, f := range t.files {
		sum, err := vault.Sum(t.data, f)
		if err != nil {
			return nil, err
		}
		t.sums = append(t.sums, sum)
		t.firstChunk[t.data.Single()+f.Name] = t.chunks // one of the two is empty
		t.chunks += dataset.CountChunks(t.files[i:i+1], v.ChunkSize)
	}
	return t, nil
}

// A stamp is how each file of an output stood at one instant.
type stamp []fs.FileInfo

// stamp looks at an output without reading it.
func (t *truth) stamp(output string) (stamp, error) {
	s := make(stamp, len(t.files))
	for i, f := range t.files {
		var err error
		if s[i], err = os.Stat(filepath.Join(output, f.Name)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s stamp) equal(other stamp) bool {
	return slices.EqualFunc(s, other, func(a, b fs.FileInfo) bool {
		return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
	})
}

// compare hashes an output, and says how it differs from the truth.
func (t *truth) compare(output string) error {
	for i, f := range t.files {
		file, err := os.Open(filepath.Join(output, f.Name))
		if err != nil {
			return err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		if got := dataset.Hash(hash.Sum(nil)); got != t.sums[i] {
			return fmt.Errorf("%s hashes to %.8x, not %.8x", filepath.Base(file.Name()), got, t.sums[i])
		}
	}
	return nil
}
