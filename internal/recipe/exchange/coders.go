package exchange

import "sync"

// coders lends out a job's encoders or its decoders, each of which grows to several pieces. An agent serves a finished
// job for days, and may have dozens, so one that is not in use is left to the garbage collector.
type coders[T any] struct {
	busy chan struct{} // has an element for each that is lent
	idle sync.Pool
}

func newCoders[T any](most int) *coders[T] {
	return &coders[T]{busy: make(chan struct{}, most), idle: sync.Pool{New: func() any { return new(T) }}}
}

// take waits until few enough are lent.
func (c *coders[T]) take() *T {
	c.busy <- struct{}{}
	return c.idle.Get().(*T)
}

func (c *coders[T]) giveBack(coder *T) {
	c.idle.Put(coder)
	<-c.busy
}
