// Package testport gives tests and the demo addresses for servers that must open their own ports.
//
// A port that the kernel chose, and that was then closed, may go to any other test or connection before the server has it.
package testport

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// The ports are below those that the kernel gives to connections.
const firstPort, ports = 10000, 20000

var (
	loopback     = [4]byte{127, 0, 0, 1}
	tried        atomic.Int64
	reservations sync.Map // keeps each UDP socket from being closed by the collector
)

// Reserve returns a loopback address that stays free while its server is down. The UDP port
// of the same number is held until this process ends, which tells other test programs that it is taken.
func Reserve() string {
	for range ports {
		port := firstPort + int((int64(os.Getpid())*700+tried.Add(1))%ports)
		reservation, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback[:], Port: port})
		if err != nil {
			continue
		}
		if free(port) {
			reservations.Store(port, reservation)
			return reservation.LocalAddr().String()
		}
		reservation.Close()
	}
	panic("testport: no port is free")
}

// free reports whether a TCP port can be bound. No child is forked meanwhile, as it would hold the port until its exec.
func free(port int) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(socket)
	// Go forks once without that lock, to see whether it has pidfds. With this option, that child's copy keeps no server out.
	defer syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	return syscall.Bind(socket, &syscall.SockaddrInet4{Addr: loopback, Port: port}) == nil
}
