//go:build !linux

package mesh

import "net"

func tune(net.Conn) {}
