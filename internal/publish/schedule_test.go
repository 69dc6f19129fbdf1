package publish

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"mete/internal/faketime"
)

// This file runs commands one call at a time, in every order that could matter. To be held at a call is to be paused for any length of time.

// A process makes its calls through gate.
type process func(gate func(call)) error

// A schedule runs processes in fake time.
type schedule struct {
	mu      sync.Mutex
	waiting [][]held // by process
	ended   []bool
	errs    []error
}

type held struct {
	call
	resume chan struct{}
}

// play runs the processes to their ends. choose is given the next call of each, or nil for one that has ended, and returns whose turn it is.
// after is called after each call.
func play(processes []process, choose func(next []*call) int, after func(call)) *schedule {
	s := &schedule{waiting: make([][]held, len(processes)), ended: make([]bool, len(processes)), errs: make([]error, len(processes))}
	for i, p := range processes {
		go func() {
			err := p(func(c call) {
				h := held{c, make(chan struct{})}
				s.mu.Lock()
				s.waiting[i] = append(s.waiting[i], h)
				s.mu.Unlock()
				<-h.resume
			})
			s.mu.Lock()
			s.errs[i], s.ended[i] = err, true
			s.mu.Unlock()
		}()
		synctest.Wait()
	}
	for {
		next := s.next()
		if !slices.Contains(s.ended, false) {
			return s
		}
		i := choose(next)
		h := s.waiting[i][0]
		s.waiting[i] = s.waiting[i][1:]
		close(h.resume)
		synctest.Wait()
		after(h.call)
	}
}

// next lets time pass until each process has ended or waits for its turn. Of the calls that one makes together, it takes the least.
func (s *schedule) next() (next []*call) {
	for i := range s.waiting {
		for synctest.Wait(); !s.ended[i] && len(s.waiting[i]) == 0; synctest.Wait() {
			time.Sleep(time.Minute)
		}
		slices.SortFunc(s.waiting[i], func(a, b held) int { return cmp.Compare(a.String(), b.String()) })
		if next = append(next, nil); !s.ended[i] {
			next[i] = &s.waiting[i][0].call
		}
	}
	return next
}

// conflict reports whether the order of two calls could matter. A listing's key is the prefix of the names that its caller looks for.
func conflict(a, b call) bool {
	if b.op == "list" {
		a, b = b, a
	}
	switch {
	case a.op == "list":
		return b.op == "delete" || b.op != "read" && b.op != "list" && strings.HasPrefix(b.key, a.key) && (b.op != "swap" || a.key == "")
	case a.op == b.op && (a.op == "read" || a.op == "delete" || a.op == "create"): // an object's key stands for its bytes
		return false
	}
	return a.key == b.key || a.key == b.also || a.also == b.key || a.also != "" && a.also == b.also
}

// A trial is one run of some processes, from a fresh start.
type trial struct {
	processes []process
	after     func(call)
	judge     func(errs []error)
}

// run fails with the order of the calls, if the trial does.
func (tr trial) run(t *testing.T, choose func([]*call) int) {
	var trace []string
	defer func() {
		if t.Failed() {
			for _, line := range trace {
				t.Log(line)
			}
		}
	}()
	s := play(tr.processes, func(next []*call) int {
		i := choose(next)
		trace = append(trace, string(rune('A'+i))+" "+next[i].String())
		return i
	}, tr.after)
	tr.judge(s.errs)
}

// everyOrder runs two processes in every order of their calls, but for orders that differ from another only in calls with no conflict.
// It does so by sleep sets: where the second goes first, the first waits until a call conflicts with its next.
// A test that calls it cannot be parallel, as each run must draw the same random names.
func everyOrder(t *testing.T, start func(t *testing.T) trial) (runs int) {
	for choices := []int{}; !t.Failed(); runs++ {
		cryptotest.SetGlobalRandom(t, 1)
		faketime.Test(t, func(t *testing.T) {
			depth, asleep := 0, false
			start(t).run(t, func(next []*call) int {
				switch {
				case next[0] == nil:
					return 1
				case next[1] == nil:
					return 0
				case !asleep:
					if depth++; depth > len(choices) {
						choices = append(choices, 0)
					}
					if choices[depth-1] == 0 {
						return 0
					}
				}
				asleep = !conflict(*next[0], *next[1])
				return 1
			})
		})
		for len(choices) > 0 && choices[len(choices)-1] == 1 {
			choices = choices[:len(choices)-1]
		}
		if len(choices) == 0 {
			return runs + 1
		}
		choices[len(choices)-1] = 1
	}
	return runs
}

// someOrders runs any number of processes in random orders, in which one often waits for long.
func someOrders(t *testing.T, runs int, start func(t *testing.T) trial) {
	for seed := 0; seed < runs && !t.Failed(); seed++ {
		cryptotest.SetGlobalRandom(t, uint64(seed))
		faketime.Test(t, func(t *testing.T) {
			rng, turn := rand.New(rand.NewPCG(uint64(seed), 0)), 0
			stay := 1 + rng.IntN(8)
			start(t).run(t, func(next []*call) int {
				for next[turn] == nil || rng.IntN(stay+1) == 0 {
					turn = rng.IntN(len(next))
				}
				return turn
			})
		})
	}
}
