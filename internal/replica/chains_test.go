package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

func byCrashRule(s *job.Spec) {
	s.Rule, s.Declaration = job.Crash, job.Declaration{Beta: 0.3, Risk: 1e-9}
}
func byDirectRule(s *job.Spec) { s.Rule = job.Direct }

func byHashes(s *job.Spec) {
	s.Rule = job.Checksum
	for n, f := range s.Files.All() {
		s.Files.Slice()[n].Checksum = dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256(content(f))))
	}
}

// strictness orders some declarations. A night at one level may have been forged by liars that only a higher one declares.
var strictness = []struct {
	level  int
	change func(*job.Spec)
}{
	{0, byCrashRule}, {1, func(*job.Spec) {}}, {1, byHashes}, {2, moreLiars}, {2, func(s *job.Spec) { byHashes(s); moreLiars(s) }},
	{3, byDirectRule}, {3, func(s *job.Spec) { byCrashRule(s); byDirectRule(s) }}, {3, func(s *job.Spec) { moreLiars(s); byDirectRule(s) }},
}

// A chain is a series of runs at one output, over a metered vault.
type chain struct {
	*testing.T
	*rand.Rand
	out     string
	own     map[int64]bool // the chunks that the vault has served, in pieces that were then synced
	durable int64          // the least that the count of reads may be
	forged  int            // the highest level at which a forgery was settled, or -1
}

// read fills a piece as the pipeline does, and returns the chunks that the vault served.
func (c *chain) read(d *depot.Depot, j *job.Job, piece int) (served []int64) {
	_, data := truth(j, piece)
	served = readAs(c.T, d, j, piece, data)
	if at := slices.IndexFunc(served, func(chunk int64) bool { return c.own[chunk] }); at >= 0 {
		c.Fatalf("chunk %d is bought again", served[at])
	}
	return served
}

func (c *chain) run() {
	rule := strictness[c.IntN(len(strictness))]
	j := newJob(c.T, func(s *job.Spec) {
		rule.change(s)
		s.Peers, s.PieceChunks = 10+c.IntN(3), []int{10, 10, 5, 15}[c.IntN(4)]
	})
	c.Log(j)
	_, err := takeUp(c.Context(), c.out, j, depot.Policy{Host: "vault"}, nil)
	check(c.T, err)
	d, recovered := openDepot(c.T, c.out, j, depot.Policy{Host: "vault"})
	defer d.Close()
	if recovered.Reads < c.durable {
		c.Fatalf("the count of reads has fallen from %d to %d", c.durable, recovered.Reads)
	}
	held := map[int]bool{}
	for _, p := range recovered.Pieces {
		if right, _ := truth(j, p.Index); p.Settled && p.Root != right.Root && rule.level > c.forged {
			c.Fatalf("piece %d is a weaker night's forgery, and is settled", p.Index)
		}
		held[p.Index] = true
	}

	var whole []int64
	for piece := range j.Layout.Pieces() {
		at := j.Layout.Piece(piece)
		_, data := truth(j, piece)
		switch choice := c.IntN(8); {
		case held[piece] || at.Offset == 0: // no file becomes whole, so no hash shows a forgery
		case choice < 2:
			served := c.read(d, j, piece)
			if d.Charge(int64(len(served)), 0); len(served) > 0 {
				whole = append(whole, served...)
			}
		case choice == 2 && j.Rule != job.Direct:
			settle(c.T, d, j, piece, data)
		case choice == 3 && j.Rule != job.Direct && d.Unpaid(piece):
			data[0] ^= 1
			c.forged = max(c.forged, rule.level)
			settle(c.T, d, j, piece, data)
		}
	}
	if c.IntN(5) == 0 {
		return // the run ends before its sync
	}
	_, err = d.Sync()
	check(c.T, err)
	c.durable = d.Reads()
	for _, chunk := range whole {
		c.own[chunk] = true
	}
}

func TestAChainOfRunsBuysNoOwnReadAgainAndInheritsNoForgery(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &chain{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), out: filepath.Join(t.TempDir(), "out"), own: map[int64]bool{}, forged: -1}
			for range 5 {
				c.run()
			}
		})
	}
}

// A liar can give bytes that have the crash rule's root of this peer's own read.
func TestOtherBytesInTheOwnReadsPlaceAreNoOwnRead(t *testing.T) {
	t.Parallel()
	j := newJob(t, byCrashRule)
	out := save(t, j, 2, true)
	work(t, out, j, func(d *depot.Depot) {
		readOwn(t, d, j, 0, 1)
		r := d.Begin(1)
		r.Arrived(copy(r.Data, bytes.Repeat([]byte("the vault"), 20)))
		p, _ := truth(j, 1)
		d.NoteOwnRead(r, r.Data, p.Root)
		d.End(r)
	})
	if got := follow(t, out, nil); got != 100 {
		t.Errorf("holds %d bytes, want 100", got)
	}
}

func TestARemnantDoesNotBecomeAnOwnRead(t *testing.T) {
	t.Parallel()
	j, c := newJob(t, byCrashRule), &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	work(t, c.out, j, func(d *depot.Depot) {
		check(t, d.WriteRemnant(0, 0, []byte("0123456789")))
		depot.KeepRemnant(d.Store, 0, 0, 10, sha256.Sum256([]byte("0123456789")))
	})
	work(t, c.out, j, func(d *depot.Depot) { c.read(d, j, 0); c.read(d, j, 1) })
	if got := follow(t, c.out, nil); got != 100 || open(t, c.out).hasSettled(0) {
		t.Errorf("holds %d bytes, want 100", got)
	}
}

func TestFilesAreFoundByTheirContent(t *testing.T) {
	t.Parallel()
	rotated := func(s *job.Spec) {
		byHashes(s)
		s.Files.Slice()[0].Name, s.Files = "b/c", dataset.ListOf(s.Files.Slice()[:1])
	}
	sealed := func(rule job.Rule, pieceChunks int, name string) func(*job.Spec) {
		return func(s *job.Spec) {
			s.Rule, s.PieceChunks, s.SealPages = rule, pieceChunks, []dataset.Hash{{byte(pieceChunks)}}
			s.Files = dataset.ListOf([]dataset.File{{Name: name, Size: 1000, Version: fmt.Sprint(pieceChunks / 20)},
				{Name: "seal", Size: int64(100 / pieceChunks * sha256.Size), Seal: true}})
		}
	}
	for name, c := range map[string]struct {
		was, is func(*job.Spec)
		pieces  int   // that were saved
		length  int64 // to which the first file was then set, if not 0
		want    int   // bytes of it that need no read
	}{
		"a rotated name":             {byHashes, rotated, 21, 0, 1000},
		"a new name in mid-sync":     {byHashes, rotated, 12, 0, 1000},
		"a new name for half a file": {byHashes, rotated, 5, 0, 500},
		"an appended byte":           {nil, func(s *job.Spec) { s.Peers++ }, 21, 1001, 1000},
		"a byte cut off":             {nil, func(s *job.Spec) { s.Peers++ }, 21, 999, 900},
		"a first liar":               {func(s *job.Spec) { byHashes(s); s.Peers = 2 }, func(s *job.Spec) { byHashes(s); s.PieceChunks = 20 }, 3, 0, 300},
		"a seal with larger pieces":  {sealed(job.Seal, 20, "a"), sealed(job.Seal, 50, "a"), 3, 0, 600},
		"and a new name":             {sealed(job.Seal, 20, "a"), sealed(job.Seal, 50, "b"), 5, 0, 1000},
		"in mid-sync":                {sealed(job.Seal, 20, "a"), sealed(job.Seal, 50, "b"), 3, 0, 600},
		"and the direct rule":        {sealed(job.Direct, 20, "a"), sealed(job.Direct, 50, "a"), 5, 0, 1000},
		"a hash in a seal's place":   {sealed(job.Seal, 20, "a"), func(s *job.Spec) { byHashes(s); s.Files.Slice()[0].Object = "/a" }, 5, 0, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			was, j := newJob(t, c.was), newJob(t, c.is)
			out := save(t, was, c.pieces, true)
			if c.length > 0 {
				check(t, os.Truncate(filepath.Join(out, "a"), c.length))
			}
			imported, err := takeUp(t.Context(), out, j, depot.Policy{}, nil)
			check(t, err)
			got, all := 0, content(was.Files.At(0))
			work(t, out, j, func(d *depot.Depot) {
				for piece, end := j.Layout.FilePieces(0); piece < end; piece++ {
					at := j.Layout.Piece(piece)
					root := j.Root(piece, all[at.Offset:][:at.Size])
					if d.Holds(store.Piece{Index: piece, Root: root}) || imported.Earlier != nil && imported.Earlier.Has(piece, []dataset.Hash{root}) {
						got += at.Size
						continue
					}
					for offset, chunk := range d.Salvaged(piece) {
						if bytes.HasPrefix(all[int(at.Offset)+offset:], chunk) {
							got += len(chunk)
						}
					}
				}
			})
			if got != c.want {
				t.Errorf("%d bytes need no read, want %d", got, c.want)
			}
		})
	}
}
