package dataset

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
)

// oddFiles returns files in order of name, in which every field changes now and then, to any value.
func oddFiles(r *rand.Rand, count int) []File {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	number := func() int64 {
		return []int64{0, 1, -1, hugeSize - 1, hugeSize, hugeSize + 1, math.MaxInt64, math.MinInt64, r.Int64()}[r.IntN(9)]
	}
	files := make([]File, count)
	for i := range files {
		f := &files[i]
		if i > 0 {
			*f = files[i-1]
		}
		f.Name = fmt.Sprintf("d%04d/%s%06d", i/7, strings.Repeat("n", i/7%3*100), i)
		for _, change := range []func(){
			func() { f.Object = pick("", f.Name, "/top/"+f.Name, "/top/"+f.Name+"?q", "/other/"+f.Name, "/top/") },
			func() { f.Version = pick("", "v", "v\xff", fmt.Sprint(r.Int()), strings.Repeat("long", 100)) },
			func() { f.Checksum = NewChecksum(pick("", SHA256, "new"), pick("", "00ff", "no hex")) },
			func() { f.Link = LinkTo(pick("", "../a", "../ab")) },
			func() { f.Size = number() },
			func() { f.ModTime = number() },
			func() { f.Mode, f.Written = fs.FileMode(number()), uint32(number()) },
			func() { *f.flags()[r.IntN(flagCount-1)] = r.IntN(2) == 0 }, // any but Seal
		} {
			if r.IntN(3) == 0 {
				change()
			}
		}
	}
	return files
}

// packedOf packs a list of any length.
func packedOf(files []File) List {
	p := &Packer{list: List{packed: &packedFiles{id: packedLists.Add(1)}}}
	for _, f := range files {
		p.Add(f)
	}
	return p.List()
}

func TestAPackedListAnswersAsItsSliceDoes(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, pageFiles - 1, pageFiles, pageFiles + 1, 2 * pageFiles, 2*pageFiles + 1, 1500} {
		files := oddFiles(r, count)
		list, table := packedOf(files), File{Name: ".mete.seal", Seal: true}
		sealed := append(slices.Clone(files), table)
		for _, c := range []struct {
			list List
			want []File
		}{{list, files}, {list.With(table), sealed}, {packedOf(sealed), sealed}, {packedOf(sealed).WithoutSeal(), files}, {ListOf(files), files}} {
			checkList(t, r, c.list, c.want)
		}
		for _, at := range []int{-1, 0, count / 2, count - 1} {
			change := func(i int, f *File) {
				if i == at {
					f.Version = "edited"
				}
			}
			want := ListOf(slices.Clone(files)).Edit(change).Slice()
			if !slices.Equal(list.Edit(change).Slice(), want) || !slices.Equal(list.Changed(change).Slice(), want) || !slices.Equal(list.Slice(), files) {
				t.Errorf("a change to file %d of %d went wrong", at, count)
			}
		}
	}
}

func checkList(t *testing.T, r *rand.Rand, l List, want []File) {
	t.Helper()
	if l.Len() != len(want) || !slices.Equal(l.Clone(), want) || QuickSum(l) != QuickSum(want) || Tag(l) != Tag(want) || !l.EqualFunc(ListOf(want), File.EqualButTime) {
		t.Fatalf("a list of %d files came back changed", len(want))
	}
	named := ListOf(want).WithoutSeal().Slice()
	index := NewIndex(l)
	for _, i := range r.Perm(len(want)) {
		end := min(i+r.IntN(3*pageFiles), len(want))
		if l.At(i) != want[i] || l.Size(i) != want[i].Size || !slices.Equal(slices.Collect(l.Between(i, end)), want[i:end]) {
			t.Fatalf("file %d of %d is wrong, or some up to %d", i, len(want), end)
		}
		for _, name := range []string{want[i].Name, want[i].Name + "!", want[i].Name[:5], "", "z"} {
			place, listed := slices.BinarySearchFunc(named, name, func(f File, name string) int { return cmp.Compare(f.Name, name) })
			if at, found := Search(l, name); at != place || found != listed || index.Has(name) != listed {
				t.Fatalf("%q is at %d (%t) of %d, and not at %d (%t)", name, place, listed, len(want), at, found)
			}
		}
	}
}

// A field that the packed form left out would be lost from every long list, and from no short one.
func TestAPackedListHasEveryFieldOfAFile(t *testing.T) {
	t.Parallel()
	full := File{"name", 1, "object", "version", NewChecksum(CRC32, "00"), LinkTo("link"), 2, 3, 7, true, true, true, true, true}
	for field := range reflect.TypeFor[File]().NumField() {
		files := make([]File, 2*pageFiles)
		reflect.ValueOf(&files[1]).Elem().Field(field).Set(reflect.ValueOf(full).Field(field))
		if !slices.Equal(packedOf(files).Slice(), files) {
			t.Errorf("%s is lost", reflect.TypeFor[File]().Field(field).Name)
		}
	}
}

func TestAnIndexFindsEveryFileOfAPackedListThatIsOutOfOrder(t *testing.T) {
	t.Parallel()
	for _, at := range []int{1, pageFiles, 2 * pageFiles, 2*pageFiles + 1} {
		files := oddFiles(rand.New(rand.NewPCG(3, 4)), 2*pageFiles+2)
		files[at-1], files[at] = files[at], files[at-1]
		index := NewIndex(packedOf(files))
		for i, f := range files {
			if got, ok := index.Find(f.Name); !ok || got != i {
				t.Errorf("with a swap at %d, file %d is taken for %d (%t)", at, i, got, ok)
			}
		}
	}
}

func TestListsThatOutgrowTheCacheTogetherDoNotMix(t *testing.T) {
	t.Parallel()
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		files := oddFiles(rand.New(rand.NewPCG(seed, 5)), len(unpacked)*pageFiles)
		list := packedOf(files)
		for range 2 {
			readers.Go(func() {
				for _, i := range rand.Perm(len(files))[:1000] {
					if list.At(i) != files[i] {
						t.Errorf("file %d is wrong", i)
					}
				}
			})
		}
	}
	readers.Wait()
}

func TestAsTreeJudgesAsMakeTreeDoes(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(6, 7))
	for range 3000 {
		var files []File
		for _, name := range []string{"../up", "a", "a", "a-b", "a-b/c", "a/b", "a/b/c", "b", "a"} {
			if r.IntN(3) == 0 {
				files = append(files, File{Name: name, Mode: []fs.FileMode{0, fs.ModeDir, fs.ModeDir | 0o755}[r.IntN(3)]})
			}
		}
		want, refusal := Tree(files)
		if got, err := AsTree(packedOf(files)); fmt.Sprint(err) != fmt.Sprint(refusal) || !slices.Equal(got.Slice(), want) {
			t.Fatalf("%v gave %v and %v, and not %v and %v", files, got.Slice(), err, want, refusal)
		}
	}
}

func TestAListIsAnArrayInJSON(t *testing.T) {
	t.Parallel()
	files := manyFiles("j")[:2*pageFiles]
	for _, files := range [][]File{files[:1], files} {
		want, _ := json.Marshal(files)
		got, err := json.Marshal(packedOf(files))
		var back List
		if err != nil || string(got) != string(want) || json.Unmarshal(got, &back) != nil || back.Len() != len(files) {
			t.Errorf("got %.100s, and not %.100s: %v", got, want, err)
		}
	}
}

func BenchmarkAPackedList(b *testing.B) {
	files := make([]File, 100_000)
	for i := range files {
		files[i] = File{Name: fmt.Sprintf("package1/package%d/package%d/module%d.py", i/1000, i/10, i), Size: int64(i), Version: fmt.Sprintf("seal:%020x", rand.Uint64())}
		files[i].Object = "/tree/" + files[i].Name
	}
	list := packedOf(files)
	for name, read := range map[string]func(i int){
		"in-order":  func(i int) { _ = list.At(i % len(files)) },
		"at-random": func(int) { _ = list.At(rand.N(len(files))) },
		"by-name":   func(i int) { Search(list, files[i%len(files)].Name) },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				read(i)
			}
		})
	}
}
