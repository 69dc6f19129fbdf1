package node

import (
	"context"
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestAWaitDoesNotKeepAStoppedNodeInMemory(t *testing.T) {
	for range 100 { // among these the runtime does not trouble to remove a stopped timer
		defer time.AfterFunc(time.Hour, func() {}).Stop()
	}
	ctx, stop := context.WithCancel(t.Context())
	n := &Node{ctx: ctx}
	n.after(Forever, n.leave)
	stop()
	for kept := weak.Make(n); kept.Value() != nil; { // a leak makes the test time out
		runtime.GC()
	}
}
