package audit

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A plotter is one liar, as 'mete-lab adversary' reads it.
type plotter struct {
	Key, Listen, Proxy string
	Attacks            []string
}

// startLiars starts the one process that plays all the liars, and waits until it has the data
// and its ports are open. stop fails if the process has ended by itself, since a night
// without its liars would pass too easily.
func (s *stage) startLiars() (stop func() error, err error) {
	twin, closeTwin, err := s.twin(s.vault.version())
	if err != nil {
		return nil, err
	}
	defer closeTwin()
	return s.plot(twin, false)
}

// plot is startLiars with any way to the data. Among agents, the liars put up with peers that work on other jobs.
func (s *stage) plot(vault access, amongAgents bool, flags ...string) (stop func() error, err error) {
	plot := struct {
		Liars       []plotter
		AmongAgents bool
	}{AmongAgents: amongAgents}
	for peer, role := range s.Peers {
		if role.Behaviour == "" || role.Follower {
			continue
		}
		proxy, err := s.proxy(peer)
		if err != nil {
			return nil, err
		}
		plot.Liars = append(plot.Liars, plotter{s.key(peer), s.network.listenAddress(peer), proxy, strings.Split(role.Behaviour, ",")})
		s.vault.Note(Entry{Peer: peerName(peer), Kind: Fault, Text: liar})
	}
	if len(plot.Liars) == 0 {
		return func() error { return nil }, nil
	}
	text, _ := json.Marshal(plot)
	var complaints bytes.Buffer
	cmd := exec.Command(filepath.Join(filepath.Dir(s.program), "mete-lab"), slices.Concat([]string{"adversary", vault.url, "--json",
		"--key", plot.Liars[0].Key, "--out", s.path("liars")}, s.declaration(), flags)...)
	cmd.Stdin, cmd.Stderr, cmd.Env = bytes.NewReader(text), &complaints, slices.Concat(os.Environ(), vault.env, []string{"GOMAXPROCS=4"})
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	wait := func() error { return fmt.Errorf("the liars' process ended (%v): %.2000s", cmd.Wait(), &complaints) }
	for lines := bufio.NewScanner(out); lines.Text() != "ready"; {
		if !lines.Scan() {
			return nil, wait()
		}
	}
	ended := make(chan error, 1)
	go func() { ended <- wait() }()
	return func() error {
		killed := cmd.Process.Kill()
		if err := <-ended; errors.Is(killed, os.ErrProcessDone) {
			return err
		}
		return nil
	}, nil
}
