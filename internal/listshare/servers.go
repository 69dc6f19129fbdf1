package listshare

import (
	"context"
	"maps"
	"net/http/httptrace"
	"net/netip"
	"os"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// A mirror that is being filled may show the new marker before the data. So a node takes a listing only from a lister that was
// answered by the very servers that answer this node. Sharing then exposes it to no server that it does not use itself.

// traceServers returns a context under which the servers of all requests are noted, by name and by address, with those that redirect.
// sum hashes the ones so far. It is zero if there are none.
func traceServers(ctx context.Context) (traced context.Context, sum func() dataset.Hash) {
	var mu sync.Mutex
	servers := map[string]bool{}
	note := func(server string) {
		mu.Lock()
		defer mu.Unlock()
		servers[server] = true
	}
	trace := &httptrace.ClientTrace{GetConn: note, GotConn: func(info httptrace.GotConnInfo) {
		address := info.Conn.RemoteAddr().String()
		if at, err := netip.ParseAddrPort(address); err != nil || !at.Addr().Unmap().IsGlobalUnicast() { // such as a proxy on each machine
			address += " on " + thisMachine()
		}
		note(address)
	}}
	return httptrace.WithClientTrace(ctx, trace), func() dataset.Hash {
		mu.Lock()
		defer mu.Unlock()
		if len(servers) == 0 {
			return dataset.Hash{}
		}
		return backend.SumOf(slices.Sorted(maps.Keys(servers)))
	}
}

// thisMachine tells this loopback from any other. Only Linux has the last two parts.
var thisMachine = sync.OnceValue(func() string {
	name, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, _ := os.Readlink("/proc/self/ns/net")
	return name + " " + string(boot) + network
})
