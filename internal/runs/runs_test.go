package runs

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

const testBlock, testChunk = 512, 2048

type release map[string][]byte

func random(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

// scan does what a seal does with each file of a release, in windows of a size.
func scan(now release, old []Prints, block, window int) (prints []Prints, m Map) {
	matcher, m := NewMatcher(old), Map{}
	for _, name := range slices.Sorted(maps.Keys(now)) {
		data := now[name]
		p := Prints{File{name, int64(len(data))}, block, make([]byte, RecordsSize(int64(len(data)), block))}
		var found []Run
		for at := 0; at < len(data) && len(p.Records) > 0; at += window {
			overlap := min(at, block)
			w := Window{int64(at - overlap), data[at-overlap : min(at+window, len(data))], overlap}
			p.Add(w)
			found = append(found, matcher.Match(p, w)...)
		}
		if m[p.File] = Join(found); len(p.Records) > 0 {
			prints = append(prints, p)
		}
	}
	return prints, m
}

// gaps fails the test on a run that is untrue or out of order, and counts the bytes that no run gives.
func gaps(t *testing.T, m Map, old, now release) (missing int64) {
	t.Helper()
	for name, data := range now {
		var end int64
		for _, r := range m[File{name, int64(len(data))}] {
			if was := old[r.Source.Name]; r.To < end || int64(len(was)) != r.Source.Size || !bytes.Equal(was[r.From:][:r.Size], data[r.To:][:r.Size]) {
				t.Fatalf("%s has the wrong run %+v from %v", name, r, *r.Source)
			}
			missing, end = missing+r.To-end, r.end()
		}
		missing += int64(len(data)) - end
	}
	return missing
}

// edit makes some random edits, and returns how many bytes are new.
func edit(r *rand.Rand, old release, edits int) (now release, added int) {
	now = release{"a": slices.Clone(old["a"]), "b": slices.Clone(old["b"])}
	for range edits {
		name, other := "a", "b"
		if r.IntN(2) == 0 {
			name, other = other, name
		}
		data, n := now[name], 1+r.IntN(3000)
		switch at := r.IntN(len(data) - n); r.IntN(4) {
		case 0:
			added += copy(data[at:], random(r, n))
		case 1:
			now[name], added = slices.Insert(data, at, random(r, n)...), added+n
		case 2:
			now[name] = slices.Delete(data, at, at+n)
		case 3:
			now[name] = slices.Insert(data, at, old[other][r.IntN(100_000):][:30_000]...)
		}
	}
	return now, added
}

func TestRunsAreTrueAndMissLittleThroughAnyNumberOfReleases(t *testing.T) {
	t.Parallel()
	const edits = 6
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 1))
		first := release{"a": random(r, 300_001), "b": random(r, 200_000)}
		prints, _ := scan(first, nil, testBlock, 50_000)
		last, history, most := first, []Map{}, 0
		for night := range 3 {
			now, added := edit(r, last, edits)
			var m Map
			prints, m = scan(now, prints, testBlock, 30_000+r.IntN(50_000))
			// An edit costs the blocks at its ends. Sometimes it also costs a stretch that is too short to have an anchor.
			allowed := added + edits*4*testBlock
			if missing := gaps(t, m, last, now); missing > int64(allowed) {
				t.Errorf("seed %d, night %d: the runs miss %d bytes, of which %d are new", seed, night, missing, added)
			}
			decoded, err := Decode(m.Encode(testChunk))
			if err != nil || !reflect.DeepEqual(decoded, m) {
				t.Fatalf("seed %d: the runs did not decode as they were (%v)", seed, err)
			}
			last, history, most = now, append(history, m), most+allowed
		}
		all := history[2].Through(history[1]).Through(history[0])
		if missing := gaps(t, all, first, last); missing > int64(most) {
			t.Errorf("seed %d: after three nights the runs miss %d bytes, want at most %d", seed, missing, most)
		}
	}
}

func TestBytesThatRepeatOrAreNew(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	noise, zeros, lines := random(r, 400_000), make([]byte, 200_000), bytes.Repeat([]byte("one line of a log, and then the same again\n"), 5000)
	for name, c := range map[string]struct {
		old, now []byte
		most     int64
	}{
		"unchanged":             {noise, noise, 0},
		"appended to":           {noise[:300_001], noise, 100_000},
		"zeros that have moved": {slices.Concat(noise, zeros, noise), slices.Concat([]byte("new"), noise, zeros, noise), 3 * testBlock},
		"lines that have moved": {slices.Concat(noise, lines), slices.Concat([]byte("new"), noise, lines), 3 * testBlock},
		"behind much new":       {noise, slices.Concat(random(r, 333_333), noise), 333_333},
		"all new":               {noise, random(r, 400_000), 400_000},
	} {
		old, now := release{"f": c.old}, release{"f": c.now}
		prints, _ := scan(old, nil, testBlock, 1<<20)
		if _, m := scan(now, prints, testBlock, 1<<20); gaps(t, m, old, now) > c.most {
			t.Errorf("%s: the runs miss %d bytes, want at most %d", name, gaps(t, m, old, now), c.most)
		}
	}
}

func TestWholeChunksAgainstACountOfBytes(t *testing.T) {
	t.Parallel()
	r, source := rand.New(rand.NewPCG(3, 4)), &File{"old", 1000}
	for range 2000 {
		size, covered := 1+r.Int64N(60), map[int64]int64{}
		var some []Run
		for at := r.Int64N(3); at < size; at = some[len(some)-1].end() + r.Int64N(2) {
			some = append(some, Run{at, r.Int64N(900), min(1+r.Int64N(12), size-at), source})
			for n := range some[len(some)-1].Size {
				covered[at+n] = some[len(some)-1].From + n
			}
		}
		want, got := maps.Clone(covered), map[int64]int64{}
		for at := range size {
			if _, ok := covered[at]; !ok {
				maps.DeleteFunc(want, func(other, _ int64) bool { return other/5 == at/5 })
			}
		}
		for _, run := range WholeChunks(some, size, 5) {
			for n := range run.Size {
				got[run.To+n] = run.From + n
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("%v in %d bytes give %v, want %v", some, size, got, want)
		}
	}
}

// Seals hold fingerprints, so a later release must compute the same.
func TestFingerprintsDoNotChange(t *testing.T) {
	prints, _ := scan(release{"f": random(rand.New(rand.NewPCG(5, 6)), 2100)}, nil, testBlock, 1000)
	if got, want := fmt.Sprintf("%x", prints[0].Records), "ae58a647eecd2edde5df08c4155b11b8475a954c2e79a7c9000000000000000063b615c5000000000000000000000000"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestFingerprintsStaySmall(t *testing.T) {
	for _, chunk := range []int{1, 1000, 4096, 9999, 10_000, 64 << 20} {
		for size := int64(1); size < 4e12; size *= 3 {
			if block := BlockSize(size, chunk); block < MinBlock || block > MaxBlock || RecordsSize(size, block) > 101e6 {
				t.Errorf("%d bytes in chunks of %d get blocks of %d", size, chunk, block)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	old := &File{"dir/old", 9000}
	f.Add(Map{{"dir/new", 5000}: {{0, 10, 2048, old}, {4096, 0, 904, &File{"dir/new", 904}}}, *old: nil}.Encode(testChunk))
	f.Add(Map{{"", 1 << 50}: {{1 << 40, 7, 1 << 41, &File{"", 1 << 50}}}}.Encode(1))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		if again, err := Decode(m.Encode(testChunk)); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%v came back as %v (%v)", m, again, err)
		}
		for _, m := range []Map{m, m.Through(m)} {
			for file, some := range m {
				var end int64
				for _, r := range WholeChunks(some, file.Size, 7) {
					if r.To < end || r.Size <= 0 || r.From < 0 || r.end() > file.Size || r.From+r.Size > r.Source.Size {
						t.Fatalf("%v has the run %+v", file, r)
					}
					end = r.end()
				}
			}
		}
	})
}

// Fingerprints may be damaged in a way that their hash misses, or be made up.
func FuzzMatch(f *testing.F) {
	data := random(rand.New(rand.NewPCG(7, 8)), 5000)
	prints, _ := scan(release{"f": data}, nil, testBlock, 5000)
	f.Add(prints[0].Records, uint16(5000), data[7:])
	f.Fuzz(func(t *testing.T, records []byte, size uint16, data []byte) {
		old := Prints{File{"f", int64(size)}, testBlock, make([]byte, RecordsSize(int64(size), testBlock))}
		if copy(old.Records, records) == 0 {
			return
		}
		_, m := scan(release{"f": data}, []Prints{old}, testBlock, 1500)
		if _, err := Decode(m.Encode(testChunk)); err != nil {
			t.Fatalf("%v: %v", m, err)
		}
	})
}

func BenchmarkScan(b *testing.B) {
	r := rand.New(rand.NewPCG(9, 10))
	data := random(r, 64<<20)
	old, _ := scan(release{"f": data}, nil, 2500, 1e6)
	for _, c := range []struct {
		name string
		old  []Prints
		now  []byte
	}{{"first", nil, data}, {"unchanged", old, data}, {"moved", old, data[7:]}, {"new", old, random(r, len(data))}} {
		b.Run(c.name, func(b *testing.B) {
			b.SetBytes(int64(len(c.now)))
			for b.Loop() {
				scan(release{"f": c.now}, c.old, 2500, 1e6)
			}
		})
	}
}
