package facts

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/job"
)

// Each record of the log stands alone, so that the loss of one never changes the meaning of another. Its first byte is its type,
// and the log's clock follows. Numbers are varints. A string is the length of the start that it shares with the same field of
// the record's previous file, and then the rest. A record of a type that this build does not know is passed over.
const (
	factsRecord      = 'f' // some Evidence, a Hasher, and then any number of facts
	retractionRecord = 'x'
	compactedRecord  = 'c' // the records before it were written by Compact
	clockRecord      = 'k' // it says only that no fact in the base is later
)

// maxRecord bounds a record. recordTarget is the size from which no more facts are put in one.
const maxRecord, recordTarget = 1 << 20, 2 << 10

// A coder appends fields to its bytes, or takes them from there, so that each layout is written down once.
type coder struct {
	bytes            []byte
	reading, damaged bool

	// What is read shares a few allocations, since a log may have millions of facts.
	texts strings.Builder
	files []dataset.File
}

// join returns a string that shares its memory with the record's others.
func (c *coder) join(start string, rest []byte, end string) string {
	size := len(start) + len(rest) + len(end)
	if size == len(start) {
		return start
	} else if c.texts.Cap()-c.texts.Len() < size {
		c.texts.Reset()
		c.texts.Grow(size + min(len(c.bytes), recordTarget))
	}
	c.texts.WriteString(start)
	c.texts.Write(rest)
	c.texts.WriteString(end)
	return c.texts.String()[c.texts.Len()-size:]
}

// newFile likewise makes room for several at once.
func (c *coder) newFile() *dataset.File {
	if len(c.files) == 0 {
		c.files = make([]dataset.File, min(len(c.bytes)/128+1, 16))
	}
	f := &c.files[0]
	c.files = c.files[1:]
	return f
}

func number[T ~int64 | ~uint64 | ~int32 | ~uint32 | ~uint8](c *coder, v *T) {
	if !c.reading {
		c.bytes = binary.AppendUvarint(c.bytes, uint64(*v))
		return
	}
	if len(c.bytes) > 0 && c.bytes[0] < 0x80 {
		*v, c.bytes = T(c.bytes[0]), c.bytes[1:]
		return
	}
	n, size := binary.Uvarint(c.bytes)
	c.damaged = c.damaged || size <= 0
	*v, c.bytes = T(n), c.bytes[max(size, 0):]
}

// difference codes a number that is mostly close to another.
func (c *coder) difference(v *int64, near int64) {
	d := *v - near
	zigzag := uint64(d<<1 ^ d>>63)
	if number(c, &zigzag); c.reading {
		*v = near + (int64(zigzag>>1) ^ -int64(zigzag&1))
	}
}

func (c *coder) float(v *float64) {
	bits := math.Float64bits(*v)
	if number(c, &bits); c.reading {
		*v = math.Float64frombits(bits)
	}
}

func (c *coder) flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if number(c, &bits); c.reading {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
		c.damaged = c.damaged || bits>>len(flags) != 0 // a later release's flag may be a doubt
	}
}

// take returns the next n bytes of a record that is being read.
func (c *coder) take(n uint64) []byte {
	if c.damaged = c.damaged || n > uint64(len(c.bytes)); c.damaged {
		return nil
	}
	taken := c.bytes[:n]
	c.bytes = c.bytes[n:]
	return taken
}

func (c *coder) text(v *string, previous string) {
	var shared uint64
	for !c.reading && int(shared) < min(len(*v), len(previous)) && (*v)[shared] == previous[shared] {
		shared++
	}
	rest := uint64(len(*v)) - shared
	number(c, &shared)
	number(c, &rest)
	if !c.reading {
		c.bytes = append(c.bytes, (*v)[shared:]...)
	} else if c.damaged = c.damaged || shared > uint64(len(previous)); !c.damaged {
		*v = c.join(previous[:shared], c.take(rest), "")
	}
}

func (c *coder) file(f, previous *dataset.File) {
	folder, named := strings.CutSuffix(f.Object, f.Name)
	sum, isHex := dataset.ChecksumFields{}, true
	if f.Checksum != (dataset.Checksum{}) {
		sum = f.Checksum.Unpack()
		if raw, _ := hex.DecodeString(sum.Sum); hex.EncodeToString(raw) == sum.Sum {
			sum.Sum = string(raw)
		} else {
			isHex = false
		}
	}
	c.flags(&named, &f.Timed, &f.Dated, &sum.Presumed, &isHex)
	c.text(&f.Name, previous.Name)
	c.text(&folder, previous.Object)
	c.text(&f.Version, previous.Version)
	c.text(&sum.Algorithm, previous.Checksum.Algorithm())
	c.text(&sum.Parts, "")
	c.text(&sum.Sum, "")
	number(c, &f.Size)
	c.difference(&f.ModTime, previous.ModTime)
	if number(c, &f.Written); !c.reading {
		return
	} else if isHex && sum.Sum != "" {
		sum.Sum = hex.EncodeToString([]byte(sum.Sum))
	}
	if f.Object, f.Checksum = folder, sum.Pack(); named {
		f.Object = c.join(folder, nil, f.Name)
	}
}

func (c *coder) evidence(e *Evidence) {
	number(c, &e.At)
	number(c, &e.Kind)
	mounted, renamed := e.Mount != 0, e.OwnTop != ""
	c.flags(&e.OrdersKnown, &e.SeedUnproven, &e.Guarded, &e.Exposed, &e.Twice, &e.Partial, &e.Unpinned, &e.Guessed, &e.Mirrored, &e.Forgeable, &e.Final, &e.ExactReads, &mounted, &renamed, &e.Rostered)
	if mounted {
		number(c, &e.Mount)
	}
	if renamed {
		c.text(&e.OwnTop, "")
	}
	number(c, &e.Job)
	number(c, &e.Seal)
	c.text(&e.Host, "")
	number(c, &e.Listed)
	c.text(&e.Reader.Name, "")
	number(c, &e.Reader.Key)
	c.float(&e.Liars)
	c.float(&e.Risk)
}

func (c *coder) hasher(h *job.Hasher) {
	number(c, &h.Kind)
	number(c, &h.ChunkSize)
	number(c, &h.FirstChunk)
}

// leastFactBytes is what a fact takes beside its hash.
const leastFactBytes = 3

// fact codes a fact's file, range and hash. The Hasher has been coded before.
func (c *coder) fact(f *Fact, previous Fact) {
	sameFile := !c.reading && (f.File == previous.File || *f.File == *previous.File)
	if c.flags(&sameFile); sameFile && c.reading {
		f.File = previous.File
	} else if !sameFile {
		if previous.Off, previous.Len = 0, 0; c.reading {
			f.File = c.newFile()
		}
		c.file(f.File, previous.File)
	}
	c.difference(&f.Off, previous.End())
	if number(c, &f.Len); !c.reading {
		c.bytes = append(c.bytes, f.Hash[:f.Hasher.Size()]...)
		return
	}
	copy(f.Hash[:], c.take(uint64(f.Hasher.Size())))
	c.damaged = c.damaged || f.Off < 0 || f.Len <= 0 || f.Len > dataset.MaxPieceSize || f.Off > f.File.Size-f.Len
}

// noFact comes before the first fact of a record.
var noFact = Fact{File: new(dataset.File)}

// A batch is a record of facts that is being written.
type batch struct {
	coder
	last Fact
}

func newBatch(why *Evidence, hasher job.Hasher) *batch {
	b := &batch{coder{bytes: []byte{factsRecord}}, noFact}
	b.evidence(why)
	b.hasher(&hasher)
	return b
}

func (b *batch) add(f Fact) {
	b.fact(&f, b.last)
	b.last = f
}

// decodeFacts appends those of a record, without its type. A record that makes no sense has none.
func decodeFacts(list []Fact, record []byte) []Fact {
	c, why := coder{bytes: record, reading: true}, new(Evidence)
	var hasher job.Hasher
	c.evidence(why)
	c.hasher(&hasher)
	return c.facts(list, noFact, why, hasher)
}

// facts appends those that fill the rest of a record, where the first was coded as its difference from last.
func (c *coder) facts(list []Fact, last Fact, why *Evidence, hasher job.Hasher) []Fact {
	had := len(list)
	for ; len(c.bytes) > 0 && !c.damaged; last = list[len(list)-1] {
		if len(list) == cap(list) { // append would grow a long list by only a quarter, and leave four times its size as garbage
			list = slices.Grow(list, len(list)+1)
		}
		list = append(list, Fact{Why: why, Hasher: hasher})
		c.fact(&list[len(list)-1], last)
	}
	if c.damaged {
		return list[:had]
	}
	return list
}

func retractionFrame(r Retraction) []byte {
	c := coder{bytes: []byte{retractionRecord}}
	c.retraction(&r)
	return framer.Append(nil, c.bytes, nil)
}

func (c *coder) retraction(r *Retraction) {
	number(c, &r.At)
	number(c, &r.Why)
	number(c, &r.Job)
	number(c, &r.Seal)
	hasFile := r.File != nil
	if c.flags(&hasFile); !hasFile {
		return
	} else if c.reading {
		r.File = new(dataset.File)
	}
	c.file(r.File, noFact.File)
	number(c, &r.Off)
	number(c, &r.Len)
}

// decodeRetraction reads a record without its type. One that makes no sense takes back all that came before it.
func decodeRetraction(record []byte) (r Retraction) {
	c := coder{bytes: record, reading: true}
	if c.retraction(&r); c.damaged {
		return Retraction{Why: Overwritten, At: r.At}
	}
	return r
}

// Encode appends facts to some bytes, for a caller who keeps them outside a log for a while.
func Encode(dst []byte, list []Fact) []byte {
	for len(list) > 0 {
		first := list[0]
		b := newBatch(first.Why, first.Hasher)
		for ; len(list) > 0 && *list[0].Why == *first.Why && list[0].Hasher == first.Hasher; list = list[1:] {
			b.add(list[0])
		}
		dst = append(binary.AppendUvarint(dst, uint64(len(b.bytes)-1)), b.bytes[1:]...)
	}
	return dst
}

// Decode undoes Encode.
func Decode(encoded []byte) (list []Fact) {
	for c := (&coder{bytes: encoded, reading: true}); len(c.bytes) > 0 && !c.damaged; {
		var size uint64
		number(c, &size)
		list = decodeFacts(list, c.take(size))
	}
	return list
}
