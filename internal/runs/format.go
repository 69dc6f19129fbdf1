package runs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// An encoded Map is the size of a chunk, the lengths of its columns, and then the columns. All numbers are varints.
// Like numbers lie together, since the seal compresses the whole.
//
//	files    for each file in order of name: a File, and its count of runs
//	sources  for each run: 0 for the source of the run before, 1 for the old file of the new one's name and then its size, or 2 and a File
//	starts   the chunks from the end of the run before to the start of this one
//	ends     the chunks from its start to its end
//	rests    the offsets of its start and its end in those chunks
//	shifts   From less To, less that of the file's run before; signed
//
// A File is the length that its name shares with the last name, the length of the rest, that rest, and its size.
const (
	filesColumn = iota
	sourcesColumn
	startsColumn
	endsColumn
	restsColumn
	shiftsColumn
	columns
)

const (
	sameSource = iota
	ownName
	otherName
)

const (
	maxSize = 1 << 60 // of a file, so that no sum of offsets overflows
	// maxNameBytes bounds all the names in a Map. Each file also counts as a run.
	maxNameBytes = 32 << 20
	// MaxEncoded is more than the length of any Map that Decode accepts.
	MaxEncoded = maxNameBytes + 64*maxRuns
)

// ErrMalformed is what Decode returns for bytes that Encode would not write.
var ErrMalformed = errors.New("the seal's runs are malformed")

// Encode writes a Map. It is shortest if most runs begin and end where chunks do. It leaves out the files that would pass Decode's limits.
func (m Map) Encode(chunkSize int64) []byte {
	var c [columns][]byte
	put := func(column int, n int64) { c[column] = binary.AppendUvarint(c[column], uint64(n)) }
	lastName := ""
	putFile := func(column int, f File) {
		shared := 0
		for shared < min(len(f.Name), len(lastName)) && f.Name[shared] == lastName[shared] {
			shared++
		}
		put(column, int64(shared))
		put(column, int64(len(f.Name)-shared))
		c[column], lastName = append(c[column], f.Name[shared:]...), f.Name
		put(column, f.Size)
	}
	room := allowance{maxRuns, maxNameBytes}
	for _, file := range slices.SortedFunc(maps.Keys(m), func(a, b File) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Size, b.Size)) }) {
		if !room.admits(file, m[file]) {
			continue
		}
		putFile(filesColumn, file)
		put(filesColumn, int64(len(m[file])))
		var last Run
		for _, r := range m[file] {
			switch {
			case last.Source != nil && *r.Source == *last.Source:
				put(sourcesColumn, sameSource)
			case r.Source.Name == file.Name:
				put(sourcesColumn, ownName)
				put(sourcesColumn, r.Source.Size)
			default:
				put(sourcesColumn, otherName)
				putFile(sourcesColumn, *r.Source)
			}
			put(startsColumn, r.To/chunkSize-last.end()/chunkSize)
			put(endsColumn, r.end()/chunkSize-r.To/chunkSize)
			put(restsColumn, r.To%chunkSize)
			put(restsColumn, r.end()%chunkSize)
			c[shiftsColumn] = binary.AppendVarint(c[shiftsColumn], r.From-r.To-(last.From-last.To))
			last = r
		}
	}
	b := binary.AppendUvarint(nil, uint64(chunkSize))
	for _, column := range c {
		b = binary.AppendUvarint(b, uint64(len(column)))
	}
	return append(b, slices.Concat(c[:]...)...)
}

// An allowance is what is left of the limits on a Map.
type allowance struct{ runs, nameBytes int }

// admits takes a file and its runs from the allowance, if that has room for them.
func (a *allowance) admits(f File, runs []Run) bool {
	left := allowance{a.runs - 1 - len(runs), a.nameBytes - len(f.Name)}
	for i, r := range runs {
		if r.Source.Name != f.Name && (i == 0 || *r.Source != *runs[i-1].Source) {
			left.nameBytes -= len(r.Source.Name)
		}
	}
	if min(left.runs, left.nameBytes) < 0 {
		return false
	}
	*a = left
	return true
}

// Decode is the inverse of Encode. Each run that it returns lies within both of its files.
func Decode(b []byte) (Map, error) {
	d := decoder{room: allowance{maxRuns, maxNameBytes}}
	d.chunkSize = d.number(&b, 1<<40)
	var lengths [columns]int64
	for i := range lengths {
		lengths[i] = d.number(&b, MaxEncoded)
	}
	for i, length := range lengths {
		d.c[i] = d.bytes(&b, length)
	}
	m := Map{}
	for !d.failed && d.chunkSize > 0 && len(d.c[filesColumn]) > 0 {
		file := d.file(filesColumn)
		count := d.number(&d.c[filesColumn], int64(min(d.room.runs, len(d.c[shiftsColumn]))))
		d.room.runs -= 1 + int(count)
		d.require(d.room.runs >= 0)
		runs := make([]Run, count)
		for i, last := 0, (Run{}); i < len(runs) && !d.failed; i++ {
			runs[i] = d.run(file, last)
			last = runs[i]
		}
		m[file] = runs
	}
	if d.failed || d.chunkSize == 0 || len(b)+len(slices.Concat(d.c[:]...)) > 0 {
		return nil, ErrMalformed
	}
	return m, nil
}

// A decoder takes fields from the front of its columns. Once it has failed, what it returns means nothing.
type decoder struct {
	c         [columns][]byte
	chunkSize int64
	lastName  string
	room      allowance
	failed    bool
}

func (d *decoder) require(sound bool) { d.failed = d.failed || !sound }

func (d *decoder) number(from *[]byte, most int64) int64 {
	n, size := binary.Uvarint(*from)
	if d.require(size > 0 && most >= 0 && n <= uint64(most)); d.failed {
		return 0
	}
	*from = (*from)[size:]
	return int64(n)
}

func (d *decoder) bytes(from *[]byte, n int64) (b []byte) {
	if d.require(n <= int64(len(*from))); !d.failed {
		b, *from = (*from)[:n], (*from)[n:]
	}
	return b
}

func (d *decoder) file(column int) File {
	from := &d.c[column]
	shared := d.number(from, int64(len(d.lastName)))
	d.lastName = d.lastName[:shared] + string(d.bytes(from, d.number(from, maxNameBytes)))
	d.room.nameBytes -= len(d.lastName)
	d.require(d.room.nameBytes >= 0)
	return File{d.lastName, d.number(from, maxSize)}
}

func (d *decoder) run(file File, last Run) (r Run) {
	switch d.number(&d.c[sourcesColumn], otherName) {
	case sameSource:
		r.Source = last.Source
	case ownName:
		r.Source = &File{file.Name, d.number(&d.c[sourcesColumn], maxSize)}
	case otherName:
		r.Source = new(d.file(sourcesColumn))
	}
	offset := func(column int, after int64) int64 {
		return (after/d.chunkSize+d.number(&d.c[column], file.Size/d.chunkSize))*d.chunkSize + d.number(&d.c[restsColumn], d.chunkSize-1)
	}
	r.To = offset(startsColumn, last.end())
	r.Size = offset(endsColumn, r.To) - r.To
	zigzag := d.number(&d.c[shiftsColumn], 4*maxSize)
	r.From = r.To + last.From - last.To + (zigzag>>1 ^ -(zigzag & 1))
	d.require(r.Source != nil && r.To >= last.end() && r.Size > 0 && r.end() <= file.Size && r.From >= 0 && r.From <= r.Source.Size-r.Size)
	return r
}
