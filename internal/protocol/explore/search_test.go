package explore

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/order"
	"mete/internal/protocol/leave"
	"mete/internal/protocol/step"
	"mete/internal/quorum"
)

var castings = flag.Int("castings", 0, "search at least so many castings of each fleet, the large ones included")

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // little is kept, and much is thrown away
	m.Run()
}

// A subject is what a search moves about.
type subject interface {
	key() key
	broken() string // the promise that it has broken, if any
}

// A move does nothing, and returns false, where it could not happen.
type move[S subject] struct {
	name string
	do   func(S) bool
}

// A search finds every state that some moves can reach. Real peers cannot be copied,
// so a state is kept as the moves that lead to it, and is played again when needed.
type search[S subject] struct {
	t     *testing.T
	name  string
	start func() S
	moves []move[S]

	seen  map[key]bool // true while the search is below it
	paths []path       // one to each state
}

type path []uint8

// longest is far more moves than any of these peers has reason to make.
const longest = 100

func (s *search[S]) run() {
	first := s.start()
	s.seen = map[key]bool{}
	s.expand(first, first.key(), nil)
}

func (s *search[S]) expand(at S, here key, p path) {
	s.seen[here], s.paths = true, append(s.paths, p)
	moved := false
	for n, m := range s.moves {
		if moved {
			if at, moved = s.replay(p), false; at.key() != here {
				s.t.Fatalf("the same moves gave another state: %s", s.tell(p))
			}
		}
		if !m.do(at) {
			continue
		}
		further := func() path { return append(slices.Clip(p), uint8(n)) }
		if why := at.broken(); why != "" {
			s.t.Fatalf("%s: %s", why, s.tell(further()))
		}
		next := at.key()
		if moved = next != here; !moved {
			continue
		}
		if below, seen := s.seen[next]; below || len(p) > longest {
			s.t.Fatalf("it can change for ever: %s", s.tell(further()))
		} else if !seen {
			s.expand(at, next, further())
		}
	}
	s.seen[here] = false
}

func (s *search[S]) replay(p path) S {
	at := s.start()
	for _, n := range p {
		s.moves[n].do(at)
	}
	return at
}

func (s *search[S]) tell(p path) string {
	lines := []string{s.name}
	for _, n := range p {
		lines = append(lines, s.moves[n].name)
	}
	return strings.Join(lines, "\n\t")
}

// A key is a hash of all the memory that some values reach, private or not. It names no
// field, so whatever is added to the core is part of its state without anybody saying so.
type key = xxh3.Uint128

// These never change, or are caches of what never changes, or are scratch. The leaver bears on nothing that is searched for.
var constants = []reflect.Type{reflect.TypeFor[*job.Job](), reflect.TypeFor[*order.Order](), reflect.TypeFor[*quorum.Table](),
	reflect.TypeFor[*ledger.Notary](), reflect.TypeFor[*step.Out](), reflect.TypeFor[*leave.Leaver]()}

var scratch = reflect.TypeFor[step.Out]()

type dump struct {
	bytes    []byte
	pointers []pointer
}

// A struct shares its address with its first field, so the type counts too.
type pointer struct {
	address uintptr
	to      reflect.Type
}

func keyOf(values ...any) key {
	d := dump{make([]byte, 0, 2048), make([]pointer, 0, 16)}
	for _, v := range values {
		d.add(reflect.ValueOf(v))
	}
	return xxh3.Hash128(d.bytes)
}

func (d *dump) number(n uint64) { d.bytes = binary.AppendUvarint(d.bytes, n) }

func (d *dump) flag(b bool) bool {
	if b {
		d.number(1)
	} else {
		d.number(0)
	}
	return b
}

func (d *dump) add(v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		d.flag(v.Bool())
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		d.number(uint64(v.Int()))
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		d.number(v.Uint())
	case reflect.Float64:
		d.number(math.Float64bits(v.Float()))
	case reflect.String:
		d.bytes = append(append(d.bytes, v.String()...), 0)
	case reflect.Struct:
		if v.Type() == scratch {
			return
		}
		for n := range v.NumField() {
			d.add(v.Field(n))
		}
	case reflect.Array, reflect.Slice:
		d.number(uint64(v.Len()))
		if v.Type().Elem().Kind() == reflect.Uint8 && v.CanAddr() {
			d.bytes = append(d.bytes, v.Bytes()...)
			return
		}
		for n := range v.Len() {
			d.add(v.Index(n))
		}
	case reflect.Map: // all have numbers for keys
		keys := v.MapKeys()
		slices.SortFunc(keys, func(a, b reflect.Value) int { return int(a.Int() - b.Int()) })
		d.number(uint64(len(keys)))
		for _, k := range keys {
			d.add(k)
			d.add(v.MapIndex(k))
		}
	case reflect.Interface:
		if d.flag(!v.IsNil()) {
			d.bytes = append(d.bytes, v.Elem().Type().String()...)
			d.add(v.Elem())
		}
	case reflect.Pointer:
		d.follow(v)
	default:
		if !v.IsZero() {
			panic(fmt.Sprintf("the search cannot see what is inside a %v", v.Type()))
		}
	}
}

// follow adds what a pointer points at, the first time.
func (d *dump) follow(v reflect.Value) {
	if !d.flag(!v.IsNil()) || slices.Contains(constants, v.Type()) {
		return
	}
	at := slices.Index(d.pointers, pointer{v.Pointer(), v.Type()})
	if d.number(uint64(at + 1)); at < 0 {
		d.pointers = append(d.pointers, pointer{v.Pointer(), v.Type()})
		d.add(v.Elem())
	}
}
