package pipeline

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/source"
)

// A scriptedVault is a rig whose vault is in memory. Its chunks have two bytes.
type scriptedVault struct {
	source.Source
	*rig
	files map[string]string
	// alter may change the answer to a request, which is named like "a 4+2".
	alter func(request, body string) io.Reader

	mu       sync.Mutex
	requests []string
	read     map[int]string
}

func newScriptedVault(t *testing.T, spec job.Spec, cfg Config, files map[string]string) *scriptedVault {
	s := &scriptedVault{files: files, read: map[int]string{}, alter: func(_, body string) io.Reader { return strings.NewReader(body) }}
	spec.Peers, spec.ChunkSize, spec.Rule = 1, 2, job.Crash
	for _, name := range slices.Sorted(maps.Keys(files)) {
		spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: name, Size: int64(len(files[name])), Version: `"1"`}))
	}
	j, err := job.New(spec)
	must(t, err)
	cfg.Source = s
	s.rig = newRig(t, j, cfg, nil)
	s.onStep = func(e step.Event) {
		read := e.(step.PieceRead)
		if read.Root != j.Root(read.Piece, read.Data) {
			t.Errorf("piece %d came with the root of other bytes", read.Piece)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.read[read.Piece] = string(read.Data)
	}
	return s
}

func (*scriptedVault) Traits() source.Traits { return source.Traits{} }

func (s *scriptedVault) Open(_ context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	request := fmt.Sprintf("%s %d+%d", f.Name, off, n)
	s.mu.Lock()
	s.requests = append(s.requests, request)
	s.mu.Unlock()
	return source.Local(io.NopCloser(s.alter(request, s.files[f.Name][off:off+n]))), nil
}

func (s *scriptedVault) want(read, requests string, chunks int64) {
	s.t.Helper()
	s.workers.Wait()
	must(s.t, context.Cause(s.ctx))
	slices.Sort(s.requests)
	if got := strings.Join(s.requests, ", "); fmt.Sprint(s.read) != read || got != requests || s.vault.Count() != chunks {
		s.t.Errorf("it read %v by the requests %q, and counted %d chunks", s.read, got, s.vault.Count())
	}
}

// startLong asks for pieces of two chunks, from a vault that has been fast enough for ranges of four.
func startLong(t *testing.T, prepare func(*scriptedVault), pieces ...int) *scriptedVault {
	s := newScriptedVault(t, job.Spec{PieceChunks: 2}, Config{}, map[string]string{"a": "000011112222333344445555", "b": "66667"})
	prepare(s)
	s.vault.pacer = newPacer(4, 4*ampleRequests, maxWindow)
	s.vault.dispatching = true // or the first piece would leave alone
	for _, piece := range pieces {
		s.vault.StartPiece(piece)
	}
	s.workers.Go(s.vault.dispatch)
	return s
}

func TestNeighbouringPiecesOfAFileShareARequest(t *testing.T) {
	t.Parallel()
	startLong(t, func(*scriptedVault) {}, 0, 1, 2, 4, 5, 6, 7).want("map[0:0000 1:1111 2:2222 4:4444 5:5555 6:6666 7:7]", "a 0+12, a 16+8, b 0+5", 13)
}

func TestALongRangeLeavesOutWhatHasBeenPaidFor(t *testing.T) {
	t.Parallel()
	startLong(t, func(s *scriptedVault) { s.depot.KeepChunk(4, []byte("22")) }, 0, 1, 2, 3).
		want("map[0:0000 1:1111 2:2222 3:3333]", "a 0+8, a 10+2, a 12+4", 7)
}

// A readFunc runs when an answer has been read up to it.
type readFunc func()

func (f readFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestACutRangeResumesAtItsNextChunkAndSkipsWhatWasCalledOff(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		startLong(t, func(s *scriptedVault) {
			s.alter = func(request, body string) io.Reader {
				if request != "a 0+16" {
					return strings.NewReader(body)
				}
				return io.MultiReader(strings.NewReader(body[:7]), readFunc(func() {
					if s.vault.CancelPiece(2); len(s.vault.unanswered()) != 1 {
						t.Error("a piece could be called saved while a request for it was out")
					}
				}), iotest.ErrReader(errors.New("cut")))
			}
		}, 0, 1, 2, 3).want("map[0:0000 1:1111 3:3333]", "a 0+16, a 12+4, a 6+2", 11)
	})
}

func newPack(t *testing.T, cfg Config) *scriptedVault {
	return newScriptedVault(t, job.Spec{PieceChunks: 64, Packed: true}, cfg, map[string]string{"a": "aaA", "b": "b", "c": "ccCC"})
}

func TestAPacksMissingFilesAreReadSideBySide(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) { // which fails if the requests wait for each other
		s := newPack(t, Config{})
		s.depot.KeepChunk(2, []byte("b"))
		var both sync.WaitGroup
		both.Add(2)
		s.alter = func(_, body string) io.Reader {
			both.Done()
			both.Wait()
			return strings.NewReader(body)
		}
		s.vault.StartPiece(0)
		s.want("map[0:aaAbccCC]", "a 0+3, c 0+4", 4)
	})
}

func TestOnlyTheDamagedPartOfAPackIsReadAgain(t *testing.T) {
	t.Parallel()
	for damaged, again := range map[string]string{
		"a 0+3": "a 0+2, a 0+3, a 0+3, b 0+1, b 0+1, c 0+4", // a second read shows it
		"c 0+4": "a 0+3, a 0+3, b 0+1, b 0+1, c 0+4, c 0+4", // its sum does
	} {
		s := newPack(t, Config{ReadTwice: true})
		s.job.Files.Slice()[2].Checksum = dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte("ccCC"))))
		var once sync.Once
		s.alter = func(request, body string) io.Reader {
			if request == damaged {
				once.Do(func() { body = "!" + body[1:] })
			}
			return strings.NewReader(body)
		}
		s.vault.StartPiece(0)
		s.want("map[0:aaAbccCC]", again, 9+int64(strings.Count(damaged, "c")))
	}
}

func TestScatteredPiecesStillFillTheWindow(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) { // which fails if the requests wait for each other
		const pieces = 2 * ampleRequests
		files := map[string]string{}
		for n := range pieces {
			files[fmt.Sprint(n)] = "x"
		}
		s := newScriptedVault(t, job.Spec{PieceChunks: 2}, Config{}, files)
		s.vault.pacer = newPacer(4, pieces, maxWindow)
		var all sync.WaitGroup
		all.Add(pieces)
		onStep := s.onStep
		s.onStep = func(e step.Event) {
			all.Done()
			all.Wait()
			onStep(e)
		}
		s.vault.dispatching = true
		for piece := range pieces {
			s.vault.StartPiece(piece)
		}
		s.vault.dispatch()
		if s.workers.Wait(); len(s.read) != pieces {
			t.Errorf("it read %d pieces", len(s.read))
		}
	})
}

func TestAReadThatWaitsAtTheCeilingDoesNotBlameTheDisk(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newScriptedVault(t, job.Spec{PieceChunks: 2}, Config{MaxReads: 1}, map[string]string{"a": "abcd"})
		s.vault.StartPiece(0)
		synctest.Wait()
		if why := s.vault.Trouble(); s.vault.HeldByDisk() || !strings.Contains(why, "--max-reads") {
			t.Errorf("it is held by the disk (%t), or because %q", s.vault.HeldByDisk(), why)
		}
		s.vault.CancelPiece(0)
		s.stop(nil)
		s.workers.Wait()
	})
}
