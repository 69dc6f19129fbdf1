package lab

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"mete/internal/fleet"
	"mete/internal/vault"
)

// A Plot is what `mete-lab adversary` is told, beside the flags of a peer.
type Plot struct {
	Liars []Plotter
	// These are as in adversary.Config.
	Victims     int
	AmongAgents bool
}

// A Plotter is one liar of a Plot.
type Plotter struct {
	Key           string // the path of its key
	Listen, Proxy string
	Trunk         bool // the proxy is a relay, and all connections are to share one socket to it
	Attacks       []string
}

// Ready is the line with which the adversary says that it has the data, and its ports are open.
const Ready = "ready"

// startAdversary starts the one process that plays all the groups with attacks, and
// waits until it is ready. Should it end before it is stopped, the run fails.
func (r *run) startAdversary(fail context.CancelCauseFunc) (stop func(), err error) {
	plot := Plot{Victims: r.Adversary.Victims}
	for _, p := range r.peers {
		if p.group.attacks() {
			liar := Plotter{Key: fleet.KeyPath(r.fleetDir(), p.name), Listen: p.host.Addr, Attacks: p.group.Attacks}
			if !r.Adversary.Direct {
				liar.Proxy, liar.Trunk = r.network.ProxyURL(p.host), true
			}
			plot.Liars = append(plot.Liars, liar)
		}
	}
	if len(plot.Liars) == 0 {
		return func() {}, nil
	}
	text, err := json.Marshal(plot)
	if err != nil {
		return nil, err
	}
	leak, closeLeak, err := r.leak()
	if err != nil {
		return nil, err
	}
	defer closeLeak()

	cmd := exec.Command(cmp.Or(r.Lab, r.Program), slices.Concat([]string{"adversary", leak, "--json", "--nice", "0",
		"--key", plot.Liars[0].Key, "--out", filepath.Join(r.dir, "adversary")}, r.jobFlags(), r.Args)...)
	var complaints bytes.Buffer
	cmd.Stdin, cmd.Stderr, cmd.Env = bytes.NewReader(text), &complaints, slices.DeleteFunc(os.Environ(), isSetting)
	r.janitor.adopt(cmd)
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the adversary: %w", err)
	}
	wait := func() error { return fmt.Errorf("the adversary ended (%v): %.2000s", cmd.Wait(), &complaints) }
	for lines := bufio.NewScanner(out); lines.Text() != Ready; {
		if !lines.Scan() {
			return nil, wait()
		}
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		fail(wait())
	}()
	return func() { cmd.Process.Kill(); <-ended }, nil
}

// leak serves the same data as the vault, with no throttle, meter or faults.
func (r *run) leak() (address string, stop func(), err error) {
	free, err := vault.New(r.vaultConfig())
	if err != nil {
		return "", nil, err
	}
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	server := &http.Server{Handler: free}
	go server.Serve(port)
	u := url.URL{Scheme: "http", User: url.UserPassword("adversary", "lab"), Host: port.Addr().String(), Path: free.Path()}
	return u.String(), func() { server.Close() }, nil
}
