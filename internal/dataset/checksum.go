package dataset

import (
	"cmp"
	"encoding/hex"
	"strconv"
	"strings"
)

// A Checksum is a sum over a whole file. The zero value means "none known".
//
// A trusted one is part of the job's name, and can settle pieces where peers may lie.
// Any other only catches accidents. It is each peer's own last check, so peers need not
// agree on it.
//
// Every File has one, so it is packed into a single string. Equal checksums are ==.
type Checksum struct{ packed string }

// NewChecksum returns a checksum of a whole file. sum is in lower-case hex.
func NewChecksum(algorithm, sum string) Checksum {
	return ChecksumFields{Algorithm: algorithm, Sum: sum}.Pack()
}

// Algorithm is one of the constants below, or "" if no sum is known.
func (c Checksum) Algorithm() string { algorithm, _, _ := c.split(); return algorithm }

// Sum is in lower-case hex.
func (c Checksum) Sum() string { return c.Unpack().Sum }

// Parts, if not empty, says that Sum is taken over the sums of the file's parts, as S3
// does for an upload in parts. It has their sizes, with commas between; the last repeats.
func (c Checksum) Parts() string { _, parts, _ := c.split(); return parts }

// Presumed says that the vault was not asked all that it takes to be sure of what Sum
// means. A match is as good as any, but a mismatch counts only once the vault confirms it.
func (c Checksum) Presumed() bool { return c.has(presumedBit) }

// WithAlgorithm returns c with another Algorithm.
func (c Checksum) WithAlgorithm(algorithm string) Checksum {
	return c.with(func(f *ChecksumFields) { f.Algorithm = algorithm })
}

// WithSum returns c with another Sum.
func (c Checksum) WithSum(sum string) Checksum {
	return c.with(func(f *ChecksumFields) { f.Sum = sum })
}

// WithParts returns c with other Parts.
func (c Checksum) WithParts(parts string) Checksum {
	return c.with(func(f *ChecksumFields) { f.Parts = parts })
}

// WithPresumed returns c, Presumed or not.
func (c Checksum) WithPresumed(presumed bool) Checksum {
	return c.with(func(f *ChecksumFields) { f.Presumed = presumed })
}

// The algorithms that hold against a liar.
const (
	SHA256       = "sha256"
	MD5          = "md5"        // from the user
	SHA256AndMD5 = "sha256+md5" // the user gave a second hash; Sum is one after the other
	// SHA256OfParts is a SHA256 with Parts whose every size the vault has confirmed, so that only other bytes can fail it.
	SHA256OfParts = "sha256-of-parts"
)

// The algorithms that catch only accidents.
const (
	CRC32     = "crc32"
	CRC32C    = "crc32c"
	CRC64NVME = "crc64nvme"
	SHA1      = "sha1"
	VaultMD5  = "vault-md5" // an ETag, or a header that nobody chose to rely on
	// VaultSHA256 is a digest that came with a read. Other peers may not have seen it, so it cannot settle a piece.
	VaultSHA256 = "vault-sha256"
	// StoreMD5 is an MD5 that the store itself took of the bytes. Like an ETag of AWS, it names them; see File.Same.
	StoreMD5 = "store-md5"
)

// CRC32CBeside returns the algorithm of a CRC32C that carries the file's StoreMD5 along. It is for a file so large that to check the MD5 would be slow.
func CRC32CBeside(storeMD5 string) string { return crc32cBeside + storeMD5 }

const crc32cBeside = CRC32C + "/" + StoreMD5 + "="

// Kind is Algorithm, less any MD5 that is only carried along.
func (c Checksum) Kind() string {
	if strings.HasPrefix(c.Algorithm(), crc32cBeside) {
		return CRC32C
	}
	return c.Algorithm()
}

// namesBytes reports whether c has a StoreMD5.
func (c Checksum) namesBytes() bool { return c.Algorithm() == StoreMD5 || c.Kind() != c.Algorithm() }

// GitSHA1 returns the algorithm by which Git names a file of this size: the SHA-1 of a header that has the size, and then of the bytes.
// It catches only accidents.
func GitSHA1(size int64) string { return gitSHA1 + strconv.FormatInt(size, 10) }

const gitSHA1 = "git-sha1/"

// GitHeader returns what is hashed ahead of the file, if the algorithm is a GitSHA1.
func (c Checksum) GitHeader() (header string, ok bool) {
	size, ok := strings.CutPrefix(c.Algorithm(), gitSHA1)
	return "blob " + size + "\x00", ok
}

// Known reports whether there is a sum to check.
func (c Checksum) Known() bool { return c.Algorithm() != "" }

// Trusted reports whether a match rules out forgery as well as accident.
func (c Checksum) Trusted() bool {
	algorithm, parts, _ := c.split()
	return algorithm == SHA256OfParts || parts == "" && (algorithm == SHA256 || algorithm == MD5 || algorithm == SHA256AndMD5)
}

// PartSizes returns the sizes in Parts, or nil for a sum over the whole file.
func (c Checksum) PartSizes() (sizes []int64) {
	for field := range strings.SplitSeq(c.Parts(), ",") {
		if size, _ := strconv.ParseInt(field, 10, 64); size > 0 {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// And returns the checksum that holds a file to both c and a hash that the user gave.
// An untrusted c gives way, as one sum is enough against accidents. It reports false
// if the two contradict each other.
func (c Checksum) And(given Checksum) (Checksum, bool) {
	if !c.Trusted() && given.Trusted() && !given.Presumed() {
		return given, true
	}
	sha, md := c.hashes()
	givenSHA, givenMD := given.hashes()
	agree := func(a, b string) bool { return a == "" || b == "" || a == b }
	algorithm := SHA256AndMD5
	switch {
	case md+givenMD == "":
		algorithm = SHA256
	case sha+givenSHA == "":
		algorithm = MD5
	}
	return NewChecksum(algorithm, cmp.Or(sha, givenSHA)+cmp.Or(md, givenMD)), agree(sha, givenSHA) && agree(md, givenMD)
}

// SHA256 returns that of the whole file, if c has it.
func (c Checksum) SHA256() (sum Hash, ok bool) {
	sha, _ := c.hashes()
	n, err := hex.Decode(sum[:], []byte(sha))
	return sum, err == nil && n == len(sum)
}

// hashes returns the trusted SHA-256 and MD5 that c has, if any.
func (c Checksum) hashes() (sha, md string) {
	sum := c.Sum()
	switch {
	case !c.Trusted() || c.Parts() != "":
		return "", ""
	case c.Algorithm() == MD5:
		return "", sum
	}
	digits := min(2*len(Hash{}), len(sum))
	return sum[:digits], sum[digits:]
}
