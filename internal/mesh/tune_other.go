//go:build !linux

package mesh

import "net"

func tune(net.Conn) {}

func muffle(net.Conn, bool) bool { return false }

func readReady(net.Conn, []byte) int { return 0 }
