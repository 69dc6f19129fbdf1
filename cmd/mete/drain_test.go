package main

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"mete/internal/testport"
)

// A drainable is a server that can tell when it has dealt with every request of a process that has exited.
// On a busy machine such a request could otherwise be billed to the next run.
type drainable struct {
	*httptest.Server
	connections atomic.Int64 // accepted, and not yet served to their end
}

// startDrainable uses a reserved port, or peers that outlive the server would call whichever test got its port next.
func startDrainable(handler http.Handler) *drainable {
	listener, err := net.Listen("tcp", testport.Reserve())
	if err != nil {
		panic(err) // as httptest does
	}
	s := &drainable{Server: &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}}
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			s.connections.Add(1)
		case http.StateClosed, http.StateHijacked:
			s.connections.Add(-1)
		}
	}
	s.Start()
	return s
}

// drain waits until the server has dealt with every request of its clients, which must all have exited.
func (s *drainable) drain(t tester) {
	last, err := net.Dial("tcp", s.Listener.Addr().String()) // connections are accepted in order
	check(t, err)
	defer last.Close()
	check(t, last.SetDeadline(time.Now().Add(hung)))
	check(t, last.(*net.TCPConn).CloseWrite())
	io.Copy(io.Discard, last)
	if !until(func() bool { return s.connections.Load() == 0 }) {
		t.Fatalf("a client is still connected to %s", s.URL)
	}
}

func (s *drainable) stop() {
	s.CloseClientConnections()
	s.Close()
}
