package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"math"
	"slices"

	"mete/internal/dataset"
)

// A Sum computes a checksum of one kind over the bytes that are written to it.
type Sum struct {
	algorithm string
	hashes    []hash.Cloner // of the part being written; a whole file is one part
	room      int64         // bytes until that part ends
	parts     []int64       // its size, and those that follow; the last repeats. Nil for a whole file
	ended     []byte        // the sums of the parts before it
}

// Like returns a fresh Sum of a checksum's kind.
func Like(c dataset.Checksum) *Sum {
	if header, ok := c.GitHeader(); ok {
		s := Like(dataset.NewChecksum(dataset.SHA1, ""))
		s.Write([]byte(header))
		return s
	}
	s := &Sum{algorithm: c.Kind(), hashes: hashesOf(c.Kind()), room: math.MaxInt64, parts: c.PartSizes()}
	if s.parts != nil {
		s.room = s.parts[0]
	}
	return s
}

// Matches reports whether what r gives has this checksum.
func Matches(c dataset.Checksum, r io.Reader) (bool, error) {
	s := Like(c)
	_, err := io.Copy(s, r)
	return err == nil && s.Hex() == c.Sum(), err
}

func hashesOf(algorithm string) []hash.Cloner {
	if kind := crcs[algorithm]; kind != nil {
		return []hash.Cloner{&crc{crcKind: kind}}
	}
	switch algorithm {
	case dataset.MD5, dataset.VaultMD5, dataset.StoreMD5:
		return []hash.Cloner{md5.New().(hash.Cloner)}
	case dataset.SHA1:
		return []hash.Cloner{sha1.New().(hash.Cloner)}
	case dataset.SHA256AndMD5:
		return slices.Concat(hashesOf(dataset.SHA256), hashesOf(dataset.MD5))
	}
	return []hash.Cloner{sha256.New().(hash.Cloner)}
}

// Write never fails.
func (s *Sum) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		s.nextPartIfFull()
		n := min(int64(len(rest)), s.room)
		for _, h := range s.hashes {
			h.Write(rest[:n])
		}
		rest, s.room = rest[n:], s.room-n
	}
	return len(data), nil
}

// splice stands for a Write of so many bytes with this CRC. It reports false, and
// does nothing, if they straddle two parts.
func (s *Sum) splice(value uint64, size int) bool {
	if s.nextPartIfFull(); int64(size) > s.room {
		return false
	}
	s.hashes[0].(*crc).splice(value, size)
	s.room -= int64(size)
	return true
}

func (s *Sum) nextPartIfFull() {
	if s.room == 0 {
		s.ended, s.hashes = s.appendPart(s.ended), hashesOf(s.algorithm)
		s.parts = s.parts[min(1, len(s.parts)-1):]
		s.room = s.parts[0]
	}
}

func (s *Sum) appendPart(to []byte) []byte {
	for _, h := range s.hashes {
		to = h.Sum(to)
	}
	return to
}

// Hex returns the checksum of what has been written.
func (s *Sum) Hex() string {
	sum := s.appendPart(slices.Clone(s.ended))
	if s.parts == nil {
		return hex.EncodeToString(sum)
	}
	outer := Like(dataset.NewChecksum(s.algorithm, ""))
	outer.Write(sum)
	return outer.Hex()
}

// clone shares ended, so only one of the two may be written to, and only until the
// other is. That suits a mark: going back to it discards all that came later.
func (s *Sum) clone() (*Sum, error) {
	c := *s
	c.hashes = make([]hash.Cloner, len(s.hashes))
	for i, h := range s.hashes {
		var err error
		if c.hashes[i], err = h.Clone(); err != nil {
			return nil, err
		}
	}
	return &c, nil
}
