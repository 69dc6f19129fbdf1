package cli

import (
	"context"
	"io"
	"os"
	"os/signal"

	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/source"
)

// A System is what a command takes from its process. Tests give each peer its own, and so run a fleet in one process.
type System struct {
	Stdout, Stderr io.Writer
	// Transport, if not nil, replaces TCP, both to peers and to the vault.
	Transport mesh.Transport
	// Notify relays a signal to c until stop is called.
	Notify func(c chan<- os.Signal, sig os.Signal) (stop func())
	// Hooks are given to every node that the command starts.
	Hooks node.TestHooks
}

func operatingSystem() System {
	return System{Stdout: os.Stdout, Stderr: os.Stderr, Notify: func(c chan<- os.Signal, sig os.Signal) func() {
		signal.Notify(c, sig)
		return func() { signal.Stop(c) }
	}}
}

// openSource is source.New on this System's network.
func (s System) openSource(ctx context.Context, rawURL string, o source.Options) (source.Source, error) {
	if s.Transport != nil {
		o.Dial = s.Transport.DialContext
	}
	return source.New(ctx, rawURL, o)
}

type systemKey struct{}

// systemOf returns the System that a command's context came from.
func systemOf(ctx context.Context) System {
	if s, ok := ctx.Value(systemKey{}).(System); ok {
		return s
	}
	return operatingSystem()
}

// WithHooks returns a command's context in which every node gets these hooks.
func WithHooks(ctx context.Context, hooks node.TestHooks) context.Context {
	s := systemOf(ctx)
	s.Hooks = hooks
	return context.WithValue(ctx, systemKey{}, s)
}
