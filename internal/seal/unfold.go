package seal

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"io"
	"strings"

	"mete/internal/dataset"
)

// A seal's index and listing are compressed, so a few kilobytes could unfold to gigabytes. Each is therefore weighed first, in
// constant memory, and may take only so much more than the seal's own size. A tree of files has enough of a table to pay for that.
// Write pads the seal of one that is nearly all empty files, links and folders.

const (
	freeWeight    = 160 << 20 // bytes of memory that any seal may take, as a peer has that much to spare
	weightPerByte = 64        // and for each of its own bytes
	entryWeight   = 128       // of a file or a folder, without its text
)

// leastSize returns the size of the smallest seal that may have a section of this weight.
func leastSize(weight int64) int64 { return max(weight-freeWeight+weightPerByte-1, 0) / weightPerByte }

// jsonWeight returns about how much memory some gzipped JSON takes once it is decoded.
func jsonWeight(zipped []byte) (weight int64) {
	r, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return 0
	}
	const usualDepth = 16 // beyond that, each part of a name may be a folder of its own
	depth := 0
	for text := bufio.NewReader(io.LimitReader(r, maxIndex)); ; weight += 4 { // the decoder's buffer grows by doubling
		switch b, err := text.ReadByte(); {
		case err != nil:
			return weight
		case b == ',':
			weight += 32
		case b == '"':
			weight, depth = weight+entryWeight/4, 0
		case b == '{':
			weight += entryWeight
		case b == '\\': // which may spell a slash, and ends no string
			_, _ = text.ReadByte()
			fallthrough
		case b == '/':
			if depth++; depth > usualDepth {
				weight += entryWeight
			}
		}
	}
}

// listingWeight is jsonWeight for a listing. It counts the folders that the names imply.
func listingWeight(listing []byte) int64 {
	var weight scale
	for e := range decodeListing(bytes.NewReader(listing)) {
		weight.add(e.File)
	}
	return weight.total
}

// A scale weighs a listing, an entry at a time.
type scale struct {
	total int64
	last  string
}

func (s *scale) add(f dataset.File) {
	s.total += int64(entryWeight + len(f.Name) + len(f.Object) + len(f.Link.String()) + len(f.Version))
	s.total += int64(entryWeight * strings.Count(f.Name[sharedLength(s.last, f.Name):], "/"))
	s.last = f.Name
}

func sharedLength(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
