package store_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/state"
	"mete/internal/store"
	"mete/internal/testsize"
)

// A night is a peer's run, with a record of all that the store promised it.
type night struct {
	site
	disk       *memfs.FS
	job, older *job
	repair     bool // the output is found rotten once it is published
	noExchange bool
	claimed    bool

	saved     map[int]bool
	parts     map[int]int
	records   [][]byte
	reads     int64
	published bool
	repairing bool
}

// run goes as far as the disk lets it.
func (n *night) run() error {
	if _, err := state.Lock(n.fs, n.out); err != nil {
		return err
	}
	s, r, err := n.tryOpen(n.job)
	if err != nil {
		return err
	}
	if n.check(s, r); n.claimed {
		s.AsIfClaimed()
	}
	have := map[int]bool{}
	for _, p := range r.Pieces {
		have[p.Index] = p.Settled && n.job.intact(s, p)
		n.saved[p.Index] = have[p.Index] // as a peer would report it
	}
	if n.older != nil && n.job.layout.Files.At(0) == n.older.layout.Files.At(0) && len(r.Pieces) == 0 {
		if _, err := s.Adopt(0, filepath.Join(n.out, n.job.layout.Files.At(0).Name), true); err != nil {
			return err
		}
		s.Record(n.job.piece(0)) // the others are written over the link
		have[0] = true
	}
	var batch []int
	for i := n.job.layout.Pieces() - 1; i >= 0; i-- {
		if !have[i] {
			batch = append(batch, i)
		}
		if len(batch) > n.job.layout.Pieces()*3/4 || i == 0 {
			if err := n.fetch(s, batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	if err := s.Publish(); err != nil {
		return err
	}
	n.published = true
	if !n.repair {
		return nil
	}
	n.repairing, n.saved[1] = true, false
	s.Drop(1)
	if err := s.WritePiece(n.job.piece(1), n.job.data(1)); err != nil {
		return err
	}
	return s.Publish()
}

// fetch takes pieces by each way in turn: from the vault in parts, settled
// late, and first forged.
func (n *night) fetch(s *store.Store, pieces []int) error {
	for step := 1; step <= 2; step++ {
		parts := map[int]int{}
		for _, i := range pieces {
			p, data := n.job.piece(i), n.job.data(i)
			var err error
			switch {
			case i%3 == 0 && step == 1:
				parts[i] = len(data) / 2
				s.SavePart(i, data[:parts[i]])
			case i%3 == 1 && step == 1:
				err = s.WritePiece(store.Piece{Index: i, Root: p.Root}, data)
			case i%3 == 1:
				s.Settle(i)
			case step == 1:
				forged := bytes.Repeat([]byte{'x'}, len(data))
				err = s.WritePiece(store.Piece{Index: i, Root: sha256.Sum256(forged)}, forged)
			default:
				err = s.WritePiece(p, data)
			}
			if err != nil {
				return err
			}
		}
		record := fmt.Appendf(nil, "record \xc0\xc1 %d", len(n.records))
		s.Append(record)
		s.SetReads(n.reads + 1)
		saved, err := s.Sync()
		if err != nil {
			return err
		}
		n.records, n.reads = append(n.records, record), n.reads+1
		for _, i := range saved {
			n.saved[i] = true
		}
		for i, size := range parts {
			n.parts[i] = size
		}
	}
	return nil
}

// check holds what Open recovered against the promises.
func (n *night) check(s *store.Store, r *store.Recovered) {
	settled := map[int]bool{}
	for _, p := range r.Pieces {
		settled[p.Index] = p.Settled
		if p.Settled && (p != n.job.piece(p.Index) || !n.job.intact(s, p)) {
			n.t.Fatalf("piece %d is on record as settled, but its bytes are wrong", p.Index)
		}
		if p.Settled {
			delete(n.parts, p.Index)
		}
	}
	for i, saved := range n.saved {
		if saved && !settled[i] {
			n.t.Fatalf("piece %d was saved, and is gone", i)
		}
		if saved {
			delete(n.parts, i)
		}
	}
	for i, size := range n.parts {
		if len(r.Parts[i]) < size && !n.repairing {
			n.t.Fatalf("piece %d had a part of %d bytes, and has %d", i, size, len(r.Parts[i]))
		}
	}
	for i, part := range r.Parts {
		if !bytes.HasPrefix(n.job.data(i), part) {
			n.t.Fatalf("the part of piece %d is wrong", i)
		}
	}
	for i, record := range n.records {
		if i >= len(r.Records) || !bytes.Equal(r.Records[i], record) {
			n.t.Fatalf("record %d is gone", i)
		}
	}
	if r.Reads < n.reads {
		n.t.Fatalf("the read count went from %d to %d", n.reads, r.Reads)
	}
	n.records, n.reads = r.Records, r.Reads
}

// checkOutput holds the output path, as a crash left it, against the promises.
func (n *night) checkOutput() {
	switch {
	case n.shows(n.job):
		if !n.repairing { // a repair changes a folder, and only then can restore its time
			n.checkTimes(n.job)
		}
		for f := range n.job.layout.Files.Values() {
			if info, err := n.fs.Stat(filepath.Join(n.out, f.Name)); !f.Seal && (err != nil || store.Mismatch(info, f) != "") {
				n.t.Fatalf("%q is %+v, %v", f.Name, info, err)
			}
		}
	case n.published:
		n.t.Fatalf("the published output became %q", n.read())
	case n.older != nil && n.shows(n.older):
	case n.read() != nil:
		n.t.Fatalf("the output is neither version: %q", n.read())
	case n.older != nil && !n.noExchange:
		n.t.Fatal("the older output vanished")
	}
}

// crashAfter runs with a fuse, and reports whether it burnt down.
func (n *night) crashAfter(ops int) bool {
	n.disk.CrashAfter(ops)
	err := n.run()
	if !n.disk.Stopped() {
		must(n.t, err)
	}
	return n.disk.Stopped()
}

// trial names the crash in a failure.
type trial struct {
	testing.TB
	ops, seed int
}

func (t trial) Fatal(args ...any) { t.Fatalf("%s", fmt.Sprint(args...)) }

func (t trial) Fatalf(format string, args ...any) {
	t.Helper()
	t.TB.Fatalf("crash after %d operations, seed %d: %s", t.ops, t.seed, fmt.Sprintf(format, args...))
}

func TestCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	for name, plan := range map[string]night{
		"file":                     {job: oneFile("2"), repair: true},
		"file over a file":         {job: oneFile("2"), older: oneFile("1")},
		"file over a tree":         {job: oneFile("2"), older: tree("1")},
		"empty file":               {job: newJob("2", dataset.File{}), older: oneFile("1")},
		"tree":                     {job: tree("2"), repair: true},
		"tree over a tree":         {job: tree("2"), older: tree("1"), repair: true},
		"tree over a file":         {job: tree("2"), older: oneFile("1")},
		"tree without an exchange": {job: tree("2"), older: tree("1"), noExchange: true},
		"file through a gate":      {job: oneFile("2"), older: oneFile("1"), claimed: true, repair: true, noExchange: true},
		"tree through a gate":      {job: tree("2"), older: tree("1"), claimed: true, repair: true},
		"gate without an exchange": {job: tree("2"), older: tree("1"), claimed: true, noExchange: true},
		"links and folders":        {job: withLinks("2"), older: withLinks("1"), repair: true},
		"packs and times":          {job: datedTree("2", second), older: datedTree("1", second), repair: true},
		"many files":               {job: manyFiles("2", 45)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			at, start := inMemory(t)
			if plan.older != nil {
				at.finish(plan.older)
			}
			for ops, crashed := 0, true; crashed; ops++ {
				for seed := range testsize.Pick(2, 12) {
					n := plan
					n.disk, n.saved, n.parts = start.Clone(), map[int]bool{}, map[int]int{}
					n.site = site{trial{t, ops, seed}, n.disk, at.out}
					crashed = n.crashTwice(ops, rand.New(rand.NewPCG(uint64(ops), uint64(seed))))
				}
			}
		})
	}
}

// crashTwice kills the peer or cuts its power after ops operations, cuts the
// power again during or after its recovery, and then lets it finish.
func (n *night) crashTwice(ops int, rng *rand.Rand) (crashed bool) {
	n.disk.SetHook(func(op, _ string) error {
		if op == "exchange" && n.noExchange {
			return errors.ErrUnsupported
		}
		return nil
	})
	crashed = n.crashAfter(ops)
	if rng.IntN(3) == 0 {
		n.disk.Kill()
	} else {
		n.disk.Crash(rng)
	}
	n.checkOutput()
	n.crashAfter(rng.IntN(60))
	n.disk.Crash(rng)
	n.checkOutput()
	must(n.t, n.run())
	n.disk.Crash(rng)
	n.checkOutput()
	n.checkTimes(n.job)
	return crashed
}
