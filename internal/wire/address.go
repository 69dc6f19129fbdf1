package wire

import (
	"net/netip"
	"strconv"
	"strings"
)

// SeenAt returns the node with its Callable address.
func (n Node) SeenAt(source string) Node {
	n.Address = Callable(n.Address, source)
	return n
}

// Callable returns an address that another node has given, or "" if it is malformed or cannot be a node's.
// One with no host takes that of source, the address from which the node called. So does a
// loopback address that comes from another machine, since it is that machine's.
func Callable(address, source string) string {
	host, port := splitAddress(address)
	if host == "" || source != "" && isLoopback(address) && !isLoopback(source) {
		host, _ = splitAddress(source)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return ""
	}
	address = host + ":" + port
	if at, err := netip.ParseAddrPort(address); err == nil {
		if ip := at.Addr().Unmap(); ip.IsGlobalUnicast() || ip.IsLoopback() {
			return address
		}
		return ""
	}
	const inNames = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	if host == "" || strings.Trim(host, inNames) != "" {
		return ""
	}
	return address
}

func isLoopback(address string) bool {
	at, err := netip.ParseAddrPort(address)
	return err == nil && at.Addr().Unmap().IsLoopback() || strings.HasPrefix(address, "localhost:")
}

func splitAddress(address string) (host, port string) {
	at := strings.LastIndexByte(address, ':')
	if at < 0 {
		return "", ""
	}
	return address[:at], address[at+1:]
}
