package vault

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/folder"
)

// published holds the hashes that the vault gives out. Each is computed once
// for a version of the data, however many readers ask at once.
type published struct {
	hashing singleflight.Group
	digests sync.Map // of digest, by name

	sealing chan struct{}  // a lock; its holder may sleep, and fake time stands still for whoever awaits a mutex
	sealed  []dataset.File // what seal was made from
	seal    atomic.Pointer[Object]
}

type digest struct {
	version string
	sum     []byte
}

// warmUp spares the first readers a wait that would look like a hang.
func (v *Vault) warmUp() error {
	files, err := Files(v.config.Data)
	if err != nil {
		return err
	}
	for _, f := range files {
		if f.Name == "" {
			f.Name = v.config.Data.Single()
		}
		if _, err := v.listedDigest(f); err != nil {
			return err
		}
	}
	if v.config.SealPieceChunks != 0 {
		_, err = v.currentSeal()
	}
	return err
}

// listedDigest is digest, but gives none for a version that is gone already, or that the vault may not read.
// A reader that wants the file lists again, or is denied it.
func (v *Vault) listedDigest(f dataset.File) ([]byte, error) {
	sum, err := v.digest(f)
	if errors.Is(err, backend.ErrChanged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, nil
	}
	return sum, err
}

// digest returns the SHA-256 of f, or nil if it is not published.
func (v *Vault) digest(f dataset.File) ([]byte, error) {
	if !v.config.Digest || !f.Mode.IsRegular() || f.Name == sealName(v.config.Data) {
		return nil, nil
	}
	p := &v.published
	sum, err, _ := p.hashing.Do(f.Version+f.Name, func() (any, error) {
		if d, ok := p.digests.Load(f.Name); ok && d.(digest).version == f.Version {
			return d.(digest).sum, nil
		}
		sum, err := Sum(v.config.Data, f)
		if err == nil {
			p.digests.Store(f.Name, digest{f.Version, sum[:]})
		}
		return sum[:], err
	})
	return sum.([]byte), err
}

// open finds a file, or the vault's own seal. want is the version asked for, if any.
func (v *Vault) open(name, want string, toRead bool) (*Object, error) {
	if v.config.SealPieceChunks == 0 || name != sealName(v.config.Data) {
		if d, ok := v.config.Data.(interface{ OpenToRead(string) (*Object, error) }); ok && toRead {
			return d.OpenToRead(name)
		}
		return v.config.Data.Open(name)
	}
	if seal := v.published.seal.Load(); seal.Version == want {
		return seal, nil // without walking the tree for every page
	}
	return v.currentSeal()
}

func (v *Vault) currentSeal() (*Object, error) {
	files, err := Files(v.config.Data)
	if err != nil {
		return nil, err
	}
	p := &v.published
	p.sealing <- struct{}{}
	defer func() { <-p.sealing }()
	if p.seal.Load() == nil || !slices.EqualFunc(files, p.sealed, dataset.File.EqualButTime) {
		var b bytes.Buffer
		if err := WriteSeal(&b, v.config.Data, files, v.config.ChunkSize, v.config.SealPieceChunks); err != nil {
			return nil, err
		}
		f := dataset.File{Name: sealName(v.config.Data), Size: int64(b.Len()), Version: folder.ETag(sha256.Sum256(b.Bytes()))}
		p.sealed = files
		p.seal.Store(&Object{File: f, ReaderAt: bytes.NewReader(b.Bytes())})
	}
	return p.seal.Load(), nil
}
