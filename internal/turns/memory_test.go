package turns

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
)

var smallFiles = Size{Bytes: 120_000, Files: 12_000}

// A machine has an agent whose datasets all have a version of smallFiles waiting.
type machine struct {
	places  []*Place
	onDisk  atomic.Int64
	most    atomic.Int64
	begun   []chan struct{} // by dataset
	working sync.WaitGroup
}

func newMachine(datasets int, nameOf func(n int) int) *machine {
	m, q := new(machine), new(Queue)
	for n := range datasets {
		m.places, m.begun = append(m.places, q.Add(fmt.Sprintf("%03d", nameOf(n)), 0)), append(m.begun, make(chan struct{}))
	}
	for _, p := range m.places {
		p.Look()()
		p.Wait(smallFiles)
	}
	return m
}

// sync has each dataset wait for its turn, then for whatever it needs of its peers, and then work on the disk for some time.
func (m *machine) sync(awaitPeers func(n int), work time.Duration) {
	for n, p := range m.places {
		var busy atomic.Bool
		p.FollowDisk(0, busy.Load)
		m.working.Go(func() {
			<-p.Granted()
			close(m.begun[n])
			awaitPeers(n)
			p.Watch(func() (fetched, left int64) { return smallFiles.Bytes, 0 })
			busy.Store(true)
			for now := m.onDisk.Add(1); m.most.Load() < now; {
				m.most.CompareAndSwap(m.most.Load(), now)
			}
			time.Sleep(work)
			m.onDisk.Add(-1)
			busy.Store(false)
		})
	}
}

func (m *machine) wait() {
	m.working.Wait()
	time.Sleep(checkEvery)
}

func inOrder(n int) int { return n }

// A sync needs megabytes for 12,000 files, however small they are. So thirty such syncs must not all be at work at once.
func TestDatasetsOfManySmallFilesTakeTurns(t *testing.T) {
	for _, budget := range []int64{workingMemory, hurriedMemory} {
		faketime.Test(t, func(t *testing.T) {
			const datasets, work = 30, 5 * time.Second
			m, began := newMachine(datasets, inOrder), time.Now()
			for n := 0; n < datasets && budget == hurriedMemory; n++ {
				m.places[n].Hurry()
			}
			m.sync(func(int) {}, work)
			m.wait()
			fit := budget/smallFiles.memory() + 1
			if m.most.Load() != fit || time.Since(began) > time.Duration(datasets/fit+1)*(work+checkEvery) {
				t.Errorf("%d were at work at once, where %d fit, and all took %v", m.most.Load(), fit, time.Since(began))
			}
		})
	}
}

func TestSyncsOnADiskThatHangsHoldUpNoOtherForEver(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		fit := int(workingMemory/smallFiles.memory() + 1)
		m, began := newMachine(fit+2, inOrder), time.Now()
		m.sync(func(int) {}, 3*overdraftGap)
		for late := range 2 {
			if <-m.begun[fit+late]; time.Since(began).Round(time.Second) != time.Duration(late+1)*overdraftGap {
				t.Errorf("dataset %d began after %v", fit+late, time.Since(began))
			}
		}
		m.wait()
	})
}

func TestADiskThatHangsHoldsUpNoSyncOnAnother(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		m := newMachine(24, inOrder)
		m.sync(func(int) {}, 3*overdraftGap)
		time.Sleep(10 * time.Second)
		p, asked := m.places[0].queue.Add("sound", 0), time.Now()
		p.FollowDisk(1, func() bool { return false })
		p.Look()()
		p.Wait(smallFiles)
		if <-p.Granted(); time.Since(asked) > 2*checkEvery {
			t.Errorf("it waited %v", time.Since(asked))
		}
		m.wait()
	})
}

// No sync here gets anywhere until every node has begun it.
func TestNodesWithDifferentOrdersAllFinish(t *testing.T) {
	for _, notified := range []bool{true, false} {
		faketime.Test(t, func(t *testing.T) {
			const datasets = 30
			var fleet []*machine
			for seed := range uint64(5) {
				order := rand.New(rand.NewPCG(seed, 0)).Perm(datasets)
				fleet = append(fleet, newMachine(datasets, func(n int) int { return order[n] }))
			}
			for _, m := range fleet {
				m.sync(func(n int) {
					began := time.Now()
					for _, other := range fleet {
						if notified {
							other.places[n].Hurry()
						}
					}
					for _, other := range fleet {
						<-other.begun[n]
					}
					if waited := time.Since(began); waited > overdraftGap/2 || notified && waited > 4*stall {
						t.Errorf("a node waited %v for the others to begin; notified: %t", waited, notified)
					}
				}, time.Second)
			}
			for _, m := range fleet {
				m.wait()
			}
		})
	}
}

func TestFewDatasetsDoChoresAtOnce(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		var (
			q      Queue
			chores sync.WaitGroup
			done   atomic.Int64
		)
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		for n := range 30 {
			p := q.Add(fmt.Sprint(n), 0)
			chores.Go(func() {
				if err := p.Chore(ctx, func() error { time.Sleep(time.Second); return nil }); !errors.Is(err, context.DeadlineExceeded) {
					done.Add(1)
				}
			})
		}
		if chores.Wait(); done.Load() != 3*mostChores {
			t.Errorf("%d chores began in three rounds", done.Load())
		}
	})
}

func TestSlowSyncsThatFillTheBudgetLetOthersPass(t *testing.T) {
	for _, c := range []struct {
		slow, slowFiles, files int
		after                  time.Duration // the slow ones began
	}{
		{slow: 1, slowFiles: 80_000, files: 1},
		{slow: 1, slowFiles: 400_000, files: 50_000},
		{slow: 2, slowFiles: 40_000, files: 1, after: overdraftGap},
		{slow: 11, slowFiles: 100, files: 1, after: overdraftGap},
	} {
		faketime.Test(t, func(t *testing.T) {
			var q Queue
			begin := func(name string, files int) (end func()) {
				p := q.Add(name, 0)
				p.Look()()
				p.Wait(Size{Bytes: 1, Files: files})
				<-p.Granted()
				began := time.Now()
				return p.Watch(func() (fetched, left int64) { return time.Since(began).Milliseconds(), 1 })
			}
			for n := range c.slow {
				begin(fmt.Sprint("slow", n), c.slowFiles)
			}
			time.Sleep(c.after)
			for n := range 3 {
				asked := time.Now()
				if begin(fmt.Sprint("quick", n), c.files)(); time.Since(asked) > 2*checkEvery {
					t.Errorf("%+v: dataset %d waited %v", c, n, time.Since(asked))
				}
			}
			time.Sleep(checkEvery)
		})
	}
}
