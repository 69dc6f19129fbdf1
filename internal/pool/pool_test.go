package pool

import (
	"testing"
	"testing/synctest"
)

func TestAPoolKeepsToItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, got := New(10, 35), make(chan []byte, 4)
		for range cap(got) {
			go func() { got <- p.Get() }()
		}
		if synctest.Wait(); len(got) != 3 {
			t.Fatalf("%d buffers of 10 bytes were lent out of 35", len(got))
		}
		first, _, _ := <-got, <-got, <-got
		p.Put(first)
		if last := <-got; &last[0] != &first[0] {
			t.Error("a fourth buffer was made")
		}
	})
}
