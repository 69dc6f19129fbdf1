//go:build !linux

package audit

import (
	"net"
	"time"
)

func sinceArrival(net.Conn) time.Duration { return 0 }
