package dataset

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
	"weak"
)

func TestAFrozenListKeepsItsStringsAliveAndNoLonger(t *testing.T) {
	var watched []weak.Pointer[byte]
	const loose = "a version that was made after the list, and lies in no arena"
	frozen := func() []File {
		files := collect(&Collector{room: leastShared}, manyFiles("c"))
		files[7].Version = strings.Clone(loose)
		for i := range files {
			for _, text := range files[i].texts() {
				if *text != "" {
					watched = append(watched, weak.Make(unsafe.StringData(*text)))
				}
			}
		}
		return Freeze(files)[1:] // any part must do
	}()
	alive := func(p weak.Pointer[byte]) bool { return p.Value() != nil }
	runtime.GC()
	runtime.GC()
	if slices.ContainsFunc(watched, func(p weak.Pointer[byte]) bool { return !alive(p) }) {
		t.Fatal("a string of a frozen list was freed")
	}
	want := manyFiles("c")
	if want[7].Version = loose; !slices.Equal(frozen, want[1:]) || cap(frozen) != len(frozen) {
		t.Error("the frozen list differs, or can be appended to in place")
	}
	for slices.ContainsFunc(watched, alive) { // a leak makes the test time out
		runtime.GC()
	}
}

// A pointer that texts left out would dangle in a frozen list.
func TestTextsHasEveryPointerOfAFile(t *testing.T) {
	t.Parallel()
	var pointers func(reflect.Type) int
	pointers = func(of reflect.Type) (n int) {
		if of.Kind() == reflect.Struct {
			for field := range of.Fields() {
				n += pointers(field.Type)
			}
		} else if of.Kind() > reflect.Complex128 { // it is no number or flag
			n = 1
		}
		return n
	}
	if got, want := len(new(File).texts()), pointers(reflect.TypeFor[File]()); got != want {
		t.Errorf("texts has %d of a File's %d pointers", got, want)
	}
}
