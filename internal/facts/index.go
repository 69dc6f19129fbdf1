package facts

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/scratch"
)

// indexBytes is how much of an Index stays in memory. The rest lies in a temporary file, if there is room for one.
const indexBytes = 4 << 20

// An Index has some facts for each of a job's files, in eight bytes of memory for each file. It is filled
// from one goroutine, and may then be read from many.
type Index struct {
	files  int
	job    *job.Job
	last   []link // by file; nil while the index is empty
	file   *os.File
	spilt  int64                    // bytes in file
	tail   []byte                   // the entries that follow those
	blocks *[indexBlocks]indexBlock // of file, as they were last read

	heads   []batchKey // what entries have in common, by number
	whys    []*Evidence
	numbers map[batchKey]uint64

	key      dataset.File // for Add
	lastHead uint64
}

// A link has the offset of an entry in its upper 40 bits, and its length in the rest. Each entry begins with the link to its file's previous one.
type link uint64

// An indexBlock spares a system call for each file, as the entries of neighbours mostly lie together.
type indexBlock struct {
	sync.Mutex
	offset int64
	bytes  []byte
}

const indexBlocks, indexBlockBytes = 128, 4 << 10

// NewIndex returns an empty index for so many files.
func NewIndex(files int) *Index { return &Index{files: files, numbers: map[batchKey]uint64{}} }

// NewIndexOf is NewIndex for the files of a job. A fact about the job's own version of a file then takes less room and time.
func NewIndexOf(j *job.Job) *Index {
	x := NewIndex(j.Files.Len())
	x.job = j
	return x
}

// likely returns the file as its difference from which an entry's first fact is coded.
func (x *Index) likely(file int) dataset.File {
	if x.job == nil {
		return dataset.File{}
	}
	return *Key(x.job.Files.At(file))
}

// Add files some facts, which have the same evidence and Hasher.
func (x *Index) Add(file int, facts []Fact) {
	if x.last == nil {
		x.last = make([]link, x.files)
	}
	head := x.headOf(facts[0])
	x.key = x.likely(file)
	start, b := len(x.tail), batch{coder{bytes: x.tail}, Fact{File: &x.key}}
	number(&b.coder, &x.last[file])
	number(&b.coder, &head)
	for _, f := range facts {
		b.add(f)
	}
	x.tail, x.last[file] = b.bytes, link(x.spilt+int64(start))<<24|link(len(b.bytes)-start)
	if start/indexBytes != len(x.tail)/indexBytes {
		x.spill()
	}
}

func (x *Index) headOf(f Fact) uint64 {
	key := batchKey{*f.Why, f.Hasher}
	if len(x.heads) > 0 && x.heads[x.lastHead] == key {
		return x.lastHead
	}
	head, known := x.numbers[key]
	if !known {
		head = uint64(len(x.heads))
		x.numbers[key], x.heads, x.whys = head, append(x.heads, key), append(x.whys, f.Why)
	}
	x.lastHead = head
	return head
}

// readSpilt fills buf from the temporary file.
func (x *Index) readSpilt(buf []byte, offset int64) error {
	from := offset / indexBlockBytes * indexBlockBytes
	if offset+int64(len(buf)) > from+indexBlockBytes {
		_, err := x.file.ReadAt(buf, offset)
		return err
	}
	b := &x.blocks[from/indexBlockBytes%indexBlocks]
	b.Lock()
	defer b.Unlock()
	if b.offset != from || offset+int64(len(buf)) > from+int64(len(b.bytes)) {
		size := int(min(x.spilt-from, indexBlockBytes))
		b.offset, b.bytes = from, slices.Grow(b.bytes[:0], size)
		if _, err := x.file.ReadAt(b.bytes[:size], from); err != nil {
			return err
		}
		b.bytes = b.bytes[:size]
	}
	copy(buf, b.bytes[offset-from:])
	return nil
}

func (x *Index) spill() {
	if x.blocks == nil {
		x.blocks = new([indexBlocks]indexBlock)
	}
	for _, folder := range scratch.Folders() {
		if x.file == nil {
			x.file, _ = scratch.File(folder)
		}
	}
	if _, err := x.file.WriteAt(x.tail, x.spilt); err == nil {
		x.spilt, x.tail = x.spilt+int64(len(x.tail)), x.tail[:0]
	}
}

// Has reports whether a file has any facts.
func (x *Index) Has(file int) bool { return x.last != nil && x.last[file] != 0 }

// Of returns a file's facts, in the order in which they were added.
func (x *Index) Of(file int) (facts []Fact, err error) {
	if !x.Has(file) {
		return nil, nil
	}
	type entry struct {
		bytes []byte
		head  uint64
	}
	entries, most := make([]entry, 0, 4), 0
	for at := x.last[file]; at != 0; {
		c, offset, size := coder{reading: true}, int64(at>>24), int(at&(1<<24-1))
		if offset >= x.spilt {
			c.bytes = x.tail[offset-x.spilt:][:size]
		} else if c.bytes = make([]byte, size); err == nil {
			err = x.readSpilt(c.bytes, offset)
		}
		var head uint64
		number(&c, &at)
		if number(&c, &head); err != nil || head >= uint64(len(x.heads)) || int64(at>>24) > offset {
			return nil, fmt.Errorf("reading a temporary file failed: %w", err)
		}
		entries, most = append(entries, entry{c.bytes, head}), most+len(c.bytes)/(x.heads[head].hasher.Size()+leastFactBytes)
	}
	key, facts := Fact{File: new(x.likely(file))}, make([]Fact, 0, most)
	for _, e := range slices.Backward(entries) {
		c := coder{bytes: e.bytes, reading: true}
		facts = c.facts(facts, key, x.whys[e.head], x.heads[e.head].hasher)
	}
	return facts, nil
}

// Close empties the index, and removes its temporary file.
func (x *Index) Close() {
	_ = x.file.Close()
	*x = Index{}
}

// ByFile yields the runs of a record's facts that are about one file.
func ByFile(facts []Fact) func(yield func([]Fact) bool) {
	return func(yield func([]Fact) bool) {
		for len(facts) > 0 {
			n := 1
			for n < len(facts) && facts[n].File == facts[0].File {
				n++
			}
			if !yield(facts[:n]) {
				return
			}
			facts = facts[n:]
		}
	}
}

// IsRoot reports whether a fact's hash is what a job would have as the root of one of a file's extents.
func IsRoot(j *job.Job, file int, f Fact) bool {
	size := int64(j.Layout.PieceSize())
	return f.Hasher == j.HasherOf(file) && f.Off%size == 0 && f.Len == min(size, f.File.Size-f.Off)
}
