package depot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/state"
	"mete/internal/store"
)

// A buyer plays the runs of a peer under the direct rule, which writes no fact but those of its reads.
type buyer struct {
	*testing.T
	job    *job.Job
	mem    *memfs.FS
	bought int // chunks
	saved  map[int]bool
}

func newBuyer(t *testing.T, files, size int) *buyer {
	spec := job.Spec{Peers: 1, ChunkSize: 1000, PieceChunks: 8, Rule: job.Direct, Packed: true}
	for n := range files {
		spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: fmt.Sprintf("d%d/%02d", n/4, n), Size: int64(size), Version: "1"}))
	}
	j, err := job.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return &buyer{T: t, job: j, mem: memfs.New(), saved: map[int]bool{}}
}

// run reads what is missing, two pieces at a time, until something fails. meanwhile is called while the vault answers. The run ends with a kill.
func (b *buyer) run(meanwhile func()) (done bool) {
	defer b.mem.Kill()
	s, recovered, err := store.Open(store.Options{FS: b.mem, Out: "/out", Job: b.job.ID, Layout: b.job.Layout})
	if err != nil {
		return false
	}
	d := New(s, recovered, &protocol.Config{Job: b.job})
	if err := d.Witness(Policy{}); err != nil {
		b.Fatal(err)
	}
	sync := func() error {
		saved, err := d.Sync()
		for _, piece := range saved {
			b.saved[piece] = true
		}
		return err
	}
	held := map[int]bool{}
	for _, p := range recovered.Pieces {
		loaded, _ := d.Load(p.Index, make([]byte, b.job.Layout.PieceSize()))
		held[p.Index] = loaded.Root == p.Root
	}
	for piece := 0; piece < b.job.Layout.Pieces() && err == nil; {
		var out []*Reading
		for ; piece < b.job.Layout.Pieces() && len(out) < 2 && err == nil; piece++ {
			if r := (&Reading{Piece: piece}); !held[piece] {
				if err = d.Prepare(r); err == nil {
					out = append(out, r)
				}
			}
		}
		meanwhile()
		for _, r := range out {
			if failure := b.read(d, r); failure != nil {
				err = failure
			}
		}
		if failure := sync(); failure != nil {
			err = failure
		}
	}
	if err != nil && !disk.Full(err) {
		b.Fatal(err)
	}
	return err == nil
}

func (b *buyer) read(d *Depot, r *Reading) error {
	d.BeginIn(r, make([]byte, b.job.Layout.PieceSize()))
	for gap := range d.Gaps(r) {
		copy(gap.Of(r.Data), bytes.Repeat([]byte{byte(1 + gap.File)}, gap.Size))
		r.Arrived(gap.At + gap.Size)
		b.bought += gap.Chunks
	}
	root := b.job.Root(r.Piece, r.Data)
	d.LogPiece(r.Piece, root, d.NoteOwnRead(r, r.Data, root)...)
	err := d.Put(step.Store{Held: step.Held{Index: r.Piece, Root: root, Settled: true}, Data: r.Data})
	if err == nil {
		d.End(r)
	}
	return err
}

// checkFacts fails unless a later job would find a fact for each byte that has been reported as saved.
func (b *buyer) checkFacts() {
	b.Helper()
	b.mem.Crash(rand.New(rand.NewPCG(1, 1)))
	named := map[string]facts.Runs{}
	_, err := facts.Scan(state.At(b.mem, "/out"), func(some []facts.Fact) {
		for _, f := range some {
			runs := named[f.File.Name]
			runs.Add(f.Off, f.End())
			named[f.File.Name] = runs
		}
	})
	for piece := range b.saved {
		for e := range b.job.Layout.Extents(piece) {
			if name := b.job.Files.At(e.File).Name; !named[name].Cover(e.Offset, e.Offset+int64(e.Size)) {
				b.Fatalf("piece %d was reported as saved, but no fact names its part of %s (%v)", piece, name, err)
			}
		}
	}
}

func TestWhatIsReadOnAFullDiskIsBoughtOnceAndHasItsFacts(t *testing.T) {
	for name, c := range map[string]struct{ files, size int }{"small files": {40, 700}, "a large file": {1, 40_000}} {
		finish := func(b *buyer) {
			b.Helper()
			b.checkFacts()
			b.mem.SetHook(nil)
			b.mem.SetLimit(0)
			if !b.run(func() {}) || len(b.saved) != b.job.Layout.Pieces() || int64(b.bought) != b.job.Layout.Chunks() {
				b.Fatalf("%d of %d pieces are saved, and %d chunks were bought for %d", len(b.saved), b.job.Layout.Pieces(), b.bought, b.job.Layout.Chunks())
			}
			b.checkFacts()
		}
		t.Run(name+", with no room for the facts alone", func(t *testing.T) {
			b := newBuyer(t, c.files, c.size)
			b.mem.SetHook(func(op, name string) error {
				if op == "write" && strings.HasPrefix(path.Base(name), string(state.Facts)) {
					return syscall.ENOSPC
				}
				return nil
			})
			if b.run(func() {}) {
				t.Fatal("the facts were written")
			}
			b.mem.SetHook(nil)
			b.run(func() {})
			finish(b)
		})
		t.Run(name+", on a disk that another program fills during each try", func(t *testing.T) {
			for free := int64(0); free < 200_000; free += 9973 {
				b := newBuyer(t, c.files, c.size)
				for range 3 {
					b.mem.SetLimit(b.mem.Used() + 1 + free)
					b.run(func() { b.mem.SetLimit(b.mem.Used()) })
				}
				finish(b)
			}
		})
	}
}
