package background

import (
	"iter"
	"runtime"
)

// mostAhead bounds the results that Ahead holds in memory.
const mostAhead = 8

// Ahead yields work's results for 0 to n-1 in order, and meanwhile works out the next few on other cores.
// spare is the zero value, or a result that has been yielded, whose memory work may reuse. No call outlasts the loop.
func Ahead[T any](n int, work func(i int, spare T) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		var result T
		width := min(n, runtime.GOMAXPROCS(0), mostAhead)
		if width <= 1 {
			for i := range n {
				if result = work(i, result); !yield(result) {
					return
				}
			}
			return
		}
		var pending []chan T
		defer func() {
			for _, c := range pending {
				<-c
			}
		}()
		for i := range n {
			for next := i + len(pending); next < min(i+width, n); next++ {
				c := make(chan T, 1)
				go func(spare T) { c <- work(next, spare) }(result)
				pending = append(pending, c)
			}
			if result, pending = <-pending[0], pending[1:]; !yield(result) {
				return
			}
		}
	}
}
