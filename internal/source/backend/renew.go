package backend

import (
	"bytes"
	"errors"
	"sync"

	"mete/internal/textfile"
)

// A Renewing holds a client, and makes it anew when it is denied and its file of credentials has changed. So no client need read that file twice.
type Renewing[C any] struct {
	file    string // empty if nobody can replace it
	connect func() (C, error)

	mu      sync.Mutex
	text    []byte // of the file, just before current was made
	current *C
}

// NewRenewing holds the client that connect makes with the credentials in a file, which may be "", or not exist yet.
func NewRenewing[C any](file string, connect func() (C, error)) (*Renewing[C], error) {
	r := &Renewing[C]{connect: connect}
	if Replaceable(file) {
		r.file = file
		r.text, _ = textfile.Read(file) // connect gives the error
	}
	client, err := connect()
	r.current = &client
	return r, err
}

// Current returns the latest client.
func (r *Renewing[C]) Current() C { return *r.after(nil) }

// after returns the client to use after one that was denied, or after nil.
func (r *Renewing[C]) after(denied *C) *C {
	r.mu.Lock()
	defer r.mu.Unlock()
	if denied != r.current || r.file == "" {
		return r.current
	}
	if text, err := textfile.Read(r.file); err == nil && len(text) > 0 && !bytes.Equal(text, r.text) {
		if client, err := r.connect(); err == nil {
			r.text, r.current = text, &client
		}
	}
	return r.current
}

// Ask makes a request, and repeats it if it was denied for credentials that have since been replaced. A denial is not billed.
func Ask[C, T any](r *Renewing[C], request func(C) (T, error)) (T, error) {
	client := r.after(nil)
	answer, err := request(*client)
	if errors.Is(err, ErrDenied) {
		if next := r.after(client); next != client {
			return request(*next)
		}
	}
	return answer, err
}
