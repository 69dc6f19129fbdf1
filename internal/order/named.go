package order

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// This file chooses first readers by the names of members and files, and not by their positions. A job that differs little from
// the last then has nearly the same first readers, and so the fleet does not buy again what it has read but not yet spread.
//
// It is consistent hashing with bounded loads. Each run of pieces has a sequence of points on a ring that the members
// share out, and goes to the first of their owners that has room. All are first for as many pieces, give or take one.

const (
	// pointsPerMember evens out the members' parts of the ring, so that most runs go to their first choice.
	pointsPerMember = 32
	// leastRounds is how many runs a whole block has at least for each member. With fewer, a new member displaces more of them.
	leastRounds = 4
)

// A Span is the consecutive pieces of one file, or one pack under the name of its first file.
type Span struct {
	Name   string
	Pieces int
}

// A run is consecutive pieces that look for a reader together.
type run struct {
	key         uint64
	first, next int32 // the pieces that have no reader yet, next exclusive
}

// ByName returns the first reader of each piece of the spans, in order. Runs of so many neighbouring pieces mostly get the same.
// Pieces that are taken, unless that is nil, are passed over, and their readers mean nothing.
//
// A long file is dealt in blocks, of which every member gets an equal part. So the fleet works through the file from its
// start, and shares the reads if only that file has changed. What is left over of all blocks and files is dealt last.
func ByName(members []string, spans []Span, runLength int, taken func(piece int) bool) []uint16 {
	if taken == nil {
		taken = func(int) bool { return false }
	}
	pieces := 0
	for _, s := range spans {
		pieces += s.Pieces
	}
	k := len(members)
	d := dealer{ring: newRing(members), readers: make([]uint16, pieces), load: make([]int32, k), taken: taken}
	block := runLength << bits.Len(uint(leastRounds*k-1))
	var left []run
	start, each, all := 0, 0, 0
	for _, s := range spans {
		for from := 0; from < s.Pieces; from += block {
			to, before := min(from+block, s.Pieces), len(left)
			for at := from; at < to; at += runLength {
				left = append(left, run{point(xxh3.HashString(s.Name), uint64(at)), int32(start + at), int32(start + min(at+runLength, to))})
			}
			free := 0
			for piece := start + from; piece < start+to; piece++ {
				if !taken(piece) {
					free++
				}
			}
			all += free
			if rounds := free / (k * runLength); rounds > 0 {
				each += rounds * runLength
				left = left[:before+len(d.deal(left[before:], each))]
			}
		}
		start += s.Pieces
	}
	d.deal(d.deal(left, all/k), (all+k-1)/k)
	return d.readers
}

// Led gives a job's first pieces the first readers that ByName has chosen, for runs of some length.
// It must come before any walk, and returns o.
func (o *Order) Led(readers []uint16, runLength int) *Order {
	o.leaders, o.run = readers, runLength
	return o
}

type dealer struct {
	ring
	readers []uint16 // by piece
	load    []int32  // by member
	taken   func(piece int) bool
}

// patientChoices bounds a run's points. After so many it tries each member in turn, so that dealing ends even if names were made to collide.
const patientChoices = 1 << 20

// deal hands out runs until none is left or every member has most pieces. It moves those that are left to the front, and returns them.
func (d *dealer) deal(runs []run, most int) []run {
	slices.SortFunc(runs, func(a, b run) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.first, b.first)) })
	room := 0
	for _, load := range d.load {
		room += most - int(load)
	}
	for choice := uint64(0); room > 0 && len(runs) > 0; choice++ {
		left := runs[:0]
		for _, r := range runs {
			member := d.owner(point(r.key, choice))
			if choice >= patientChoices {
				member = uint16(choice % uint64(len(d.load)))
			}
			for ; r.first < r.next; r.first++ {
				if d.taken(int(r.first)) {
					continue
				} else if int(d.load[member]) >= most {
					break
				}
				d.readers[r.first] = member
				d.load[member]++
				room--
			}
			if r.first < r.next {
				left = append(left, r)
			}
		}
		runs = left
	}
	return runs
}

// A ring holds every member's points in ascending order. The low 16 bits of a point are its member.
type ring struct {
	points []uint64
	// The points are spread evenly, so their top bits tell where to look. starts has the first index for each value of those.
	starts []int32
	shift  int
}

func newRing(members []string) ring {
	size := pointsPerMember * len(members)
	top := max(bits.Len(uint(size))-1, 0)
	r := ring{points: make([]uint64, 0, size), starts: make([]int32, 1<<top+1), shift: 64 - top}
	for member, name := range members {
		key := xxh3.HashString(name)
		for n := range uint64(pointsPerMember) {
			p := point(key, n)<<16 | uint64(member)
			r.points = append(r.points, p)
			r.starts[p>>r.shift+1]++
		}
	}
	slices.Sort(r.points)
	for n := range r.starts[1:] {
		r.starts[n+1] += r.starts[n]
	}
	return r
}

// owner returns the member whose point is the next on the ring.
func (r ring) owner(point uint64) uint16 {
	from, to := r.starts[point>>r.shift], r.starts[point>>r.shift+1]
	at, _ := slices.BinarySearch(r.points[from:to], point)
	return uint16(r.points[(int(from)+at)%len(r.points)])
}

// point returns the nth number of the SplitMix64 sequence that begins at key.
func point(key, n uint64) uint64 {
	x := key + (n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
