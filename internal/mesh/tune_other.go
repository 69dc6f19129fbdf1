//go:build !linux

package mesh

import (
	"errors"
	"net"
	"time"
)

// A rawSocket does nothing here, so only writes follow the beat.
type rawSocket struct{}

func tune(net.Conn) rawSocket { return rawSocket{} }

func (rawSocket) suppressWakeups(bool) bool { return false }

func (rawSocket) readReady([]byte) (int, bool) { return 0, false }

func (rawSocket) limitUnsent(int) {}

func (rawSocket) limitBuffers(int, int) {}

func (rawSocket) awaitRoom() error { return nil }

func (rawSocket) unsent() int { return 0 }

func (rawSocket) roundTrip() (shortest, queueing time.Duration) { return 0, 0 }

func (rawSocket) usable() bool { return false }

func (rawSocket) readExpecting([]byte, int, *int) (int, error) { return 0, errors.ErrUnsupported }
