package cli

import (
	"fmt"
	"io"

	"mete/internal/checksum"
	"mete/internal/dataset"
)

// noteDigest keeps a digest that has come with a read, for the file's digestedStream.
func (s *sealer) noteDigest(f dataset.File, digest dataset.Checksum) {
	if !s.skipWeak {
		s.digests.Store(f.Name, digest)
	}
}

// A digestedStream fails at its end if its file does not match a digest that came with the first bytes. With no digest it hashes nothing.
type digestedStream struct {
	io.ReadCloser
	sealer *sealer
	file   dataset.File

	begun bool
	want  dataset.Checksum
	sum   *checksum.Sum
}

func (d *digestedStream) Read(buf []byte) (int, error) {
	n, err := d.ReadCloser.Read(buf)
	if n > 0 && !d.begun {
		d.begun = true
		if seen, ok := d.sealer.digests.Load(d.file.Name); ok {
			d.want = seen.(dataset.Checksum)
			d.sum = checksum.Like(d.want)
		}
	}
	if d.sum == nil {
		return n, err
	}
	if d.sum.Write(buf[:n]); err == io.EOF && d.sum.Hex() != d.want.Sum() {
		err = fmt.Errorf("%s does not match the digest that the vault sends with it, so no seal was written; run this again, "+
			"with --skip-weak-checksums if this vault's digests cannot be relied on", d.file.Object)
	}
	return n, err
}
