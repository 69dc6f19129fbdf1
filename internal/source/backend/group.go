package backend

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

type limiterKey struct{}

// WithLimiter gives ctx a Limiter, unless it has one. The Groups under ctx share it, and Persist tells it how requests fare.
func WithLimiter(ctx context.Context) context.Context {
	if limiterOf(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, limiterKey{}, new(Limiter))
}

func limiterOf(ctx context.Context) *Limiter {
	l, _ := ctx.Value(limiterKey{}).(*Limiter)
	return l
}

// A Group runs tasks that each make a request or two, as many at once as a Limiter allows. The first error ends its context.
// A task must not wait for another Group, which might never get a place.
type Group struct {
	ctx     context.Context
	limiter *Limiter
	tasks   *errgroup.Group
	// idle hands a task to a goroutine that has ended another. A new one spends a tenth of a request's work on growing its stack.
	idle chan func() error
	over chan struct{} // closed by Wait, when no more tasks will start

	mu      sync.Mutex
	changed sync.Cond
	stack   []func() error
	running int
}

// NewGroup returns a Group, and the context for its tasks.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	g := &Group{idle: make(chan func() error), over: make(chan struct{})}
	g.tasks, g.ctx = errgroup.WithContext(WithLimiter(ctx))
	g.limiter, g.changed.L = limiterOf(g.ctx), &g.mu
	return g, g.ctx
}

// Go waits for a place, and starts a task. It reports false if the group has failed. Tasks must use Push instead.
func (g *Group) Go(task func() error) bool {
	return g.start(func() func() error { return task })
}

// Push leaves a task for Wait to start. The last to be pushed goes first, so a tree is walked depth first.
func (g *Group) Push(task func() error) {
	g.update(func() { g.stack = append(g.stack, task) })
}

// Wait runs the tasks that are pushed until all have ended, and returns the first error. It must be called exactly once.
func (g *Group) Wait() error {
	pop := func() (task func() error) {
		g.stack, task = g.stack[:len(g.stack)-1], g.stack[len(g.stack)-1]
		return task
	}
	for g.awaitPush() && g.start(pop) {
	}
	close(g.over)
	return g.tasks.Wait()
}

// awaitPush reports false once no task is left that could push another.
func (g *Group) awaitPush() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.stack) == 0 && g.running > 0 {
		g.changed.Wait()
	}
	return len(g.stack) > 0
}

// start waits for a place, and then calls choose under the lock.
func (g *Group) start(choose func() func() error) bool {
	if err := g.limiter.Acquire(g.ctx); err != nil {
		g.tasks.Go(func() error { return err })
		return false
	}
	var task func() error
	g.update(func() { task, g.running = choose(), g.running+1 })
	select {
	case g.idle <- task:
	default:
		g.tasks.Go(func() error { return g.work(task) })
	}
	return true
}

// work runs a task, and then any that it is handed, until one fails.
func (g *Group) work(task func() error) error {
	for {
		err := task()
		g.limiter.Release()
		if g.update(func() { g.running-- }); err != nil {
			return err
		}
		select {
		case task = <-g.idle:
		case <-g.over:
			return nil
		}
	}
}

func (g *Group) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.changed.Signal()
}
