package mesh

import (
	"context"
	"net"
	"sync"
	"syscall"
)

// Offline is the Transport of a peer that has no fleet. It opens no socket.
type Offline struct{}

// Listen returns a listener that nobody can call.
func (Offline) Listen(string) (net.Listener, error) {
	return &offlineListener{closed: make(chan struct{})}, nil
}

// DialContext refuses every call.
func (Offline) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

type offlineListener struct {
	closed chan struct{}
	once   sync.Once
}

func (l *offlineListener) Accept() (net.Conn, error) {
	<-l.closed
	return nil, net.ErrClosed
}

func (l *offlineListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *offlineListener) Addr() net.Addr { return &net.TCPAddr{} }
