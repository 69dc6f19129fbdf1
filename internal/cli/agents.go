package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"mete/internal/agent"
	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/mesh"
	"mete/internal/source"
)

// checkDatasets finds the mistakes in a config file's datasets, before any is begun.
func checkDatasets(datasets []configured[agentFlags]) error {
	for i, d := range datasets {
		if err := d.flags.check(); err != nil {
			return d.blame(err)
		}
		if _, err := d.flags.terms(d.url); isUsage(err) {
			return d.blame(err)
		}
		if err := checkApart(d.url, d.flags.out); err != nil {
			return d.blame(err)
		}
		for j, other := range datasets {
			if j < i && overlap(d.flags.out, other.flags.out) {
				return usagef("the datasets %s and %s have the folders %s and %s, which overlap; give each its own", other.name, d.name, other.flags.out, d.flags.out)
			}
			if path, ok := source.LocalPath(other.url); ok && inside(d.flags.out, path) {
				return d.blame(usagef("its folder lies inside the source of %s; put the copy elsewhere", other.name))
			}
		}
	}
	return nil
}

// blame names the dataset in an error, if it has a name.
func (d configured[F]) blame(err error) error {
	if d.name == "" || err == nil {
		return err
	}
	return fmt.Errorf("dataset %s: %w", d.name, err)
}

// longestRestart caps the wait before a dataset that could not start is tried again.
const longestRestart = 15 * time.Minute

// runAgents runs until ctx ends. A lone agent that cannot start ends the process. One of several
// is reported and tried again, so that the others go on.
func runAgents(ctx context.Context, agents []agent.Config) error {
	if len(agents) == 1 {
		return agent.Run(ctx, agents[0])
	}
	var all sync.WaitGroup
	for _, cfg := range agents {
		all.Go(func() {
			for failures := 0; ctx.Err() == nil; failures++ {
				if err := agent.Run(ctx, cfg); err != nil && ctx.Err() == nil {
					wait := backoff.Doubled(cfg.Every, max(longestRestart, cfg.Every), failures)
					cfg.Log.Error("this dataset cannot be synced", "err", err, "retry_in", wait)
					cfg.Report(event.Event{Event: event.Failed, Reason: err.Error()})
					backoff.Sleep(ctx, wait)
				}
			}
		})
	}
	all.Wait()
	return nil
}

// A sharedPort gives each dataset its Host on the process's one port.
type sharedPort struct {
	once sync.Once
	root *mesh.Host
	err  error
}

func (p *sharedPort) hostOf(dataset string) func(mesh.Network) (*mesh.Host, error) {
	return func(n mesh.Network) (*mesh.Host, error) {
		if _, alone := n.Transport.(mesh.Offline); alone {
			return mesh.NewHost(n)
		}
		if p.once.Do(func() { p.root, p.err = mesh.NewHost(n) }); p.err != nil {
			return nil, p.err
		}
		return p.root.Dataset(dataset), nil
	}
}

func (p *sharedPort) close() {
	if p.root != nil {
		p.root.Close()
	}
}

// A sharedWriter keeps the lines of several datasets from running into each other.
type sharedWriter struct {
	mu sync.Mutex
	to io.Writer
}

func (w *sharedWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(line)
}
