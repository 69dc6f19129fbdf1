package stage

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/state"
)

// A peer that is cut off from its coordinator keeps the port and the output for up to orphanLife. The next peer must wait for that one,
// but not for the peer of a run that goes on. So each peer locks its key's file, and touches that whenever it hears from its coordinator.

// showPresence does that until stop is called. If it cannot, the next peer only fails to wait.
func showPresence(out string, heard <-chan struct{}) (stop func()) {
	lock, err := state.StageKey.Lock(out)
	stopped := make(chan struct{})
	var showing sync.WaitGroup
	showing.Go(func() {
		for {
			select {
			case <-heard:
			case <-stopped:
				lock.Close()
				return
			}
			if err != nil { // this peer may have taken over from the one that had it
				lock, err = state.StageKey.Lock(out)
			} else {
				_ = os.Chtimes(keyPath(out), time.Time{}, time.Now())
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		showing.Wait()
	})
}

func keyPath(out string) string { return state.StageKey.In(state.Dir(out)) }

func lastHeard(out string) time.Time {
	info, err := os.Stat(keyPath(out))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// awaitForerunner returns once no peer has the output, or its coordinator is heard. It reports whether that came before ctx ended.
func awaitForerunner(ctx context.Context, out string) bool {
	for heard := lastHeard(out); state.StageKey.Locked(out) && lastHeard(out).Equal(heard); {
		if backoff.Sleep(ctx, heartbeat/8) != nil {
			return false
		}
	}
	return true
}

// takePost is holdPort, once any peer that was cut off has left the port and the output, or has had time to.
// This run's own earlier peer is waited for even if it is frozen, as its host would be. frozen is called then.
func takePost(ctx context.Context, s setup, frozen func()) (heldPort, error) {
	limited, cancel := context.WithTimeout(ctx, orphanLife)
	defer cancel()
	out, waits := s.task.Out, func() bool { return backoff.Sleep(limited, heartbeat/8) == nil }
	if !awaitForerunner(limited, out) && s.post.Again && ctx.Err() == nil {
		frozen()
		awaitForerunner(ctx, out)
	}
	for s.post.Again && state.InUse(out) && waits() {
	}
	for {
		if port, err := holdPort(s.post.Port); !errors.Is(err, syscall.EADDRINUSE) || !s.post.Again || !waits() {
			return port, err
		}
	}
}
