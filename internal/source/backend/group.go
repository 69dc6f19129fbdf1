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

	mu      sync.Mutex
	changed sync.Cond
	stack   []func() error
	running int
}

// NewGroup returns a Group, and the context for its tasks.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	g := new(Group)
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

// Wait runs the tasks that are pushed until all have ended, and returns the first error.
func (g *Group) Wait() error {
	pop := func() (task func() error) {
		g.stack, task = g.stack[:len(g.stack)-1], g.stack[len(g.stack)-1]
		return task
	}
	for g.awaitPush() && g.start(pop) {
	}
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
	g.tasks.Go(func() error {
		defer g.update(func() { g.running-- })
		defer g.limiter.Release()
		return task()
	})
	return true
}

func (g *Group) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.changed.Signal()
}
