package mesh

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"testing"
)

func TestAnIntakeKeepsToItsBudget(t *testing.T) {
	const longest, budget = 5000, 20_000
	in := newIntake(longest, 16, budget, "")
	var lent [][]byte
	for range 10_000 {
		inUse, size := 0, 17+rand.IntN(longest-16)
		for _, buf := range lent {
			inUse += cap(buf)
		}
		if buf := in.lend(size); buf != nil && len(buf) == size {
			lent, inUse = append(lent, buf), inUse+cap(buf)
		} else if inUse+longest <= budget {
			t.Fatalf("%d bytes were refused with %d in use", size, inUse)
		}
		for _, class := range in.free {
			for _, buf := range class {
				inUse += cap(buf)
			}
		}
		if inUse > budget {
			t.Fatalf("it holds %d bytes", inUse)
		}
		for len(lent) > 0 && rand.IntN(2) == 0 {
			in.takeBack(lent[0])
			lent = lent[1:]
		}
	}
}

func TestUnfinishedFramesHoldUpNoOther(t *testing.T) {
	const size, liars = 10_000, 20
	folder := t.TempDir()
	in := newIntake(size, 100, 2*size, folder)
	begin := func(body []byte) (rest io.Writer, whole <-chan []byte) {
		from, to := io.Pipe()
		t.Cleanup(func() { to.Close() })
		frames, got := frameReader{from: from, intake: in, trickle: func() {}}, make(chan []byte, 1)
		go func() {
			n, _ := frames.size()
			frames.body(t.Context(), n, func(b []byte) error {
				got <- bytes.Clone(b)
				return nil
			})
		}()
		to.Write(append(binary.AppendUvarint(nil, size), body[:size-1]...))
		return to, got
	}
	var finishes []func()
	for i := range liars {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(body)
		rest, whole := begin(body)
		finishes = append(finishes, func() {
			if rest.Write(body[size-1:]); !bytes.Equal(next(t, whole), body) {
				t.Errorf("frame %d came wrong", i)
			}
		})
	}
	if names, _ := os.ReadDir(folder); len(names) > 0 {
		t.Errorf("a crash would leave %v behind", names)
	}
	for i := range finishes {
		finishes[liars-1-i]() // the latest first, while the earliest still hold the memory
	}
}
