package folder

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/source/backend"
)

func TestEveryCallOfAPathEndsWithItsContext(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "a")
	holder, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	holder.WriteString("data")
	p, _ := New(path, backend.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	answer, err := p.Open(ctx, dataset.File{Size: 4}, 0, 4)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Close()
	for range cap(p.calls.running) { // as if so many were stuck
		p.calls.running <- struct{}{}
	}
	cancel()
	_, errRead := io.ReadAll(answer)
	_, errOpen := p.Open(ctx, dataset.File{Size: 4}, 0, 4)
	_, errStat := p.Stat(ctx, dataset.File{}, backend.StatOptions{})
	_, errPeek := p.Peek(ctx, backend.Page{})
	_, errList := p.List(ctx)
	for i, err := range []error{errRead, errOpen, errStat, errPeek, errList} {
		if !errors.Is(err, context.Canceled) || backend.Unbilled(err) != (i == 1) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

// A hungFile answers nothing until it is closed as a channel.
type hungFile chan struct{}

func (f hungFile) ReadAt(p []byte, _ int64) (int, error) { <-f; return copy(p, "late"), nil }
func (f hungFile) Close() error                          { <-f; return nil }

func TestAHungMountHoldsUpNoCaller(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		file, c, got := make(hungFile), newCalls(), []byte("mine")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		discarded := make(chan int)
		go call(ctx, c, func() (int, error) { return 7, file.Close() }, func(late int) { discarded <- late })
		b := newBody(ctx, c, io.NewSectionReader(file, 0, 4), file)
		if _, err := b.Read(got); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a read: %v", err)
		}
		b.Close()
		for _, patience := range []time.Duration{time.Minute, 2 * time.Minute} {
			began := time.Now()
			if _, err := ask(t.Context(), c, func(context.Context) (int, error) { return 0, file.Close() }); err != errHung || time.Since(began) != patience {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		close(file)
		if synctest.Wait(); string(got) != "mine" || <-discarded != 7 {
			t.Errorf("a late read wrote %q to its caller's buffer", got)
		}
	})
}
