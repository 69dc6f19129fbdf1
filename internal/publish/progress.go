package publish

import "sync/atomic"

// Progress is a command's present step. Another goroutine may watch it.
type Progress struct{ step atomic.Pointer[Step] }

// A Step is one stretch of a command's work.
type Step struct {
	Name  string
	Total int64 // in bytes, or 0 if that is unknown
	Done  atomic.Int64
}

// Step returns nil until the command has begun one.
func (p *Progress) Step() *Step { return p.step.Load() }

func (p *Progress) begin(name string, total int64) *Step {
	s := &Step{Name: name, Total: total}
	p.step.Store(s)
	return s
}
