package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"mete/internal/agent"
	"mete/internal/backoff"
	"mete/internal/dataset"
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
	defer dataset.ExpectLists(len(agents) - 1)()
	var all sync.WaitGroup
	room := &agent.Room{Agents: len(agents)}
	for _, cfg := range agents {
		cfg.Room = room
		all.Go(func() {
			for failures := 0; ctx.Err() == nil; failures++ {
				if err := agent.Run(ctx, cfg); err != nil && ctx.Err() == nil {
					if errors.As(err, new(choiceError)) {
						err = fmt.Errorf("%w; that list is read only at the start, so restart the agent once it is whole", err)
					}
					wait := backoff.Doubled(cfg.Every, max(longestRestart, cfg.Every), failures)
					cfg.Log.Error("this dataset cannot be synced", "err", err, "retry_in", wait)
					cfg.Report(event.Event{Event: event.Failed, Reason: err.Error()})
					showFailure(ctx, cfg, wait)
				}
			}
		})
	}
	all.Wait()
	return nil
}

// showFailure keeps a dataset that cannot start at the port, so that 'mete status' shows why. That takes only its roster and its key.
// It returns once the wait is over.
func showFailure(ctx context.Context, cfg agent.Config, wait time.Duration) {
	peer, _, _ := cfg.Load(ctx) // which gives those two even if something else is wrong
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	defer func() { <-ctx.Done() }()
	if peer.Roster == nil || peer.Access == nil {
		return
	}
	id, err := peer.Identity()
	if host, noHost := cfg.Host(peer.Network); err == nil && noHost == nil {
		cfg.Status.ServeAgent(host, func() int64 { return 0 }, func() string { return "it could not start" })
		_ = host.Stay(id) // the next try reports a port that is taken
		if peer.Follows() {
			host.Introduce(ctx, peer.Advertise)
		}
	}
}

// A sharedPort gives each dataset its Host on the process's one port, for as long as the process runs.
type sharedPort struct {
	once    sync.Once
	root    *mesh.Host
	err     error
	offline sync.Map // the Hosts of the datasets that have no fleet, by name
}

func (p *sharedPort) hostOf(dataset string) func(mesh.Network) (*mesh.Host, error) {
	host := sync.OnceValue(func() *mesh.Host { return p.root.Dataset(dataset) })
	return func(n mesh.Network) (*mesh.Host, error) {
		if _, alone := n.Transport.(mesh.Offline); alone {
			h, err := mesh.NewHost(n)
			if err == nil {
				if last, ok := p.offline.Swap(dataset, h); ok {
					last.(*mesh.Host).Close()
				}
			}
			return h, err
		}
		if p.once.Do(func() { p.root, p.err = mesh.NewHost(n) }); p.err != nil {
			return nil, p.err
		}
		return host(), nil
	}
}

// close says goodbye if the process has been stopped, which ends ctx. An agent that exits on an error is down, and has not left.
func (p *sharedPort) close(ctx context.Context) {
	for _, h := range p.offline.Range {
		h.(*mesh.Host).Close()
	}
	if p.root != nil {
		if ctx.Err() != nil {
			p.root.Leave()
		}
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
