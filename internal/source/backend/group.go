package backend

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"
)

type (
	limiterKey struct{}
	taskKey    struct{} // marks the context of a Group's tasks
)

// WithLimiter gives ctx a Limiter, unless it has one. The Groups under ctx share it, and Persist tells it how requests fare.
func WithLimiter(ctx context.Context) context.Context {
	if limiterOf(ctx) != nil {
		return ctx
	}
	return new(Limiter).In(ctx)
}

// In gives ctx this Limiter.
func (l *Limiter) In(ctx context.Context) context.Context {
	return context.WithValue(ctx, limiterKey{}, l)
}

func limiterOf(ctx context.Context) *Limiter {
	l, _ := ctx.Value(limiterKey{}).(*Limiter)
	return l
}

// A Task makes a request or two.
type Task = func() error

// A Group runs tasks, as many at once as a Limiter allows. The first error ends its context.
// A task may run another Group. That one never waits for a place, as all might be held by tasks that wait likewise, but uses the task's own.
//
// A goroutine that has ended one task keeps its place and takes the next. To hand each
// to another would wake two more threads for every request; see journal/listing-speed.md.
type Group struct {
	ctx     context.Context
	limiter *Limiter
	workers *errgroup.Group
	nested  bool // Run's caller is a task, and so holds a place

	mu      sync.Mutex
	changed sync.Cond
	given   func() (Task, bool) // the next of Run's tasks
	pushed  []Task
	running int
}

// NewGroup returns a Group, and the context for its tasks.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	g := &Group{nested: ctx.Value(taskKey{}) != nil}
	g.workers, g.ctx = errgroup.WithContext(context.WithValue(WithLimiter(ctx), taskKey{}, true))
	g.limiter, g.changed.L = limiterOf(g.ctx), &g.mu
	return g, g.ctx
}

// Push is for a task that has found another. The last to be pushed goes first, so a tree is walked depth first.
func (g *Group) Push(task Task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pushed = append(g.pushed, task)
	g.changed.Signal()
}

// Run runs some tasks, and all that they push, and returns the first error. It must be called exactly once.
func (g *Group) Run(tasks iter.Seq[Task]) error {
	var stop func()
	g.given, stop = iter.Pull(tasks)
	defer stop()
	for g.awaitTask() {
		if err := g.advance(); err != nil {
			g.workers.Go(func() error { return err })
			break
		}
	}
	return g.workers.Wait()
}

// advance starts another worker. If a nested Group finds no place for that, it runs one task itself.
func (g *Group) advance() error {
	switch {
	case g.ctx.Err() != nil:
		return g.ctx.Err()
	case !g.nested:
		if err := g.limiter.Acquire(g.ctx); err != nil {
			return err
		}
	case !g.limiter.TryAcquire():
		task := g.next(0, true)
		if task == nil {
			return nil
		}
		err := task()
		g.next(1, false)
		return err
	}
	first := g.next(0, true)
	g.workers.Go(func() error { return g.work(first) })
	return nil
}

// awaitTask reports false once no task is left, and none is running that could push another.
func (g *Group) awaitTask() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for !g.hasTask() && g.running > 0 {
		g.changed.Wait()
	}
	return g.hasTask()
}

// hasTask makes the next task the last of pushed, if there is one. The lock is held.
func (g *Group) hasTask() bool {
	if len(g.pushed) == 0 {
		if task, ok := g.given(); ok {
			g.pushed = append(g.pushed, task)
		}
	}
	return len(g.pushed) > 0
}

// next notes that some tasks have ended. If another is wanted, it returns that, or nil.
func (g *Group) next(ended int, wanted bool) (task Task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.running -= ended; wanted && g.hasTask() {
		last := len(g.pushed) - 1
		task, g.pushed, g.running = g.pushed[last], g.pushed[:last], g.running+1
	} else {
		g.changed.Signal()
	}
	return task
}

// work holds one place, and runs tasks until none is ready or the Limiter wants the place back.
func (g *Group) work(task Task) (err error) {
	defer g.limiter.Release()
	for task != nil {
		err = task()
		task = g.next(1, err == nil && g.ctx.Err() == nil && !g.limiter.Exceeded())
	}
	return err
}
