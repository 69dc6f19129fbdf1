package lab

import (
	"io"
	"log"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/netutil"
)

// shareFiles divides this process's open files between the relay and the vault.
// It keeps two for each peer's process and events, and some to spare.
func (r *run) shareFiles() (forRelay, forVault int) {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	files, processes := int(min(limit.Cur, 1<<24)), 0
	for _, p := range r.peers {
		if !p.group.attacks() {
			processes++
		}
	}
	forVault = max(4*processes, files/8)
	return files - forVault - 2*processes - 256, forVault
}

// limitedServer returns a server and a listener that hold at most so many connections. Further callers wait.
// Spot checks leave each peer with many idle connections, so a server that is nearly full keeps none alive.
func limitedServer(handler http.HandlerFunc, port net.Listener, most int) (*http.Server, net.Listener) {
	var open atomic.Int64
	server := &http.Server{IdleTimeout: 2 * time.Second, ErrorLog: log.New(io.Discard, "", 0)}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed, http.StateHijacked:
			open.Add(-1)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if open.Load() > int64(most)*7/8 {
			w.Header().Set("Connection", "close")
		}
		handler(w, request)
	})
	return server, netutil.LimitListener(port, most)
}
