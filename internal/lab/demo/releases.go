package demo

// This file is the demo's second part. It types an operator's own commands: two releases, and a rollback.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"mete/internal/lab"
	"mete/internal/testport"
)

const (
	agents       = 6
	releaseFiles = 20
	fileBytes    = 1_000_000
	// answerLines is how many lines of 'mete status' say whether the fleet is fine.
	answerLines = 3
)

// An operator runs commands in a workshop, and shows them. Its methods do nothing more once one has failed.
type operator struct {
	*lab.Workshop
	ctx     context.Context
	program string
	out     io.Writer
	err     error
	join    string            // the first agent's address
	files   map[string][]byte // as they now are in the folder that is published
}

// showReleases publishes to six agents, changes one file, publishes again, and goes back.
func showReleases(ctx context.Context, program string, out io.Writer) error {
	w, err := lab.OpenWorkshop()
	if err != nil {
		return err
	}
	defer w.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	o := &operator{Workshop: w, ctx: ctx, program: program, out: out, files: map[string][]byte{}}
	fmt.Fprintf(out, "\nNow %d agents follow a repository of releases. The first has %d files of 1 MB.\n\n", agents, releaseFiles)
	for n := range releaseFiles {
		o.write(n)
	}
	o.show("publish", "./ref", "./archive/", "--as", "monday")
	o.startAgents()
	o.await()

	o.say("One file changes. The fleet reads only that from the vault, and about once.")
	name, first := o.write(0)
	o.show("publish", "./ref", "./archive/", "--as", "tuesday")
	o.await()

	o.say("That release was a mistake. Each node has kept the last one, so going back moves no data.")
	o.files[name] = first
	o.show("release", "./archive/", "monday")
	o.await()
	return o.err
}

// write gives a file new bytes, and returns its name and those that it had.
func (o *operator) write(n int) (name string, had []byte) {
	name, data := fmt.Sprintf("part-%02d", n), make([]byte, fileBytes)
	rand.Read(data)
	had, o.files[name] = o.files[name], data
	o.err = errors.Join(o.err, os.MkdirAll(filepath.Join(o.Dir, "ref"), 0o755), os.WriteFile(filepath.Join(o.Dir, "ref", name), data, 0o644))
	return name, had
}

// run returns what a command prints.
func (o *operator) run(args ...string) []byte {
	if o.err != nil {
		return nil
	}
	var log bytes.Buffer
	cmd := o.Command(o.ctx, o.program, args...)
	cmd.Stderr = &log
	printed, err := cmd.Output()
	if err != nil {
		o.err = fmt.Errorf("mete %s: %w\n%s%s", args[0], err, printed, &log)
	}
	return printed
}

func (o *operator) show(args ...string) []byte {
	if o.err == nil {
		fmt.Fprintln(o.out, "  $ mete", strings.Join(args, " "))
	}
	return o.run(args...)
}

func (o *operator) startAgents() {
	secret := o.run("fleet", "secret")
	o.err = errors.Join(o.err, os.WriteFile(filepath.Join(o.Dir, "secret"), secret, 0o600))
	o.join = testport.Reserve()
	args := []string{"agent", "./archive/", "--release", "current", "--faults", "crash", "--join", o.join, "--secret", "secret", "--members", fmt.Sprint(agents)}
	for n, listen := 0, o.join; n < agents && o.err == nil; n, listen = n+1, "127.0.0.1:0" {
		cmd := o.Command(o.ctx, o.program, append(args, "--out", agentFolder(n), "--listen", listen)...)
		if o.err = cmd.Start(); o.err == nil {
			go cmd.Wait() // the wait for the fleet shows an agent that has ended
		}
	}
	if o.err == nil {
		fmt.Fprintf(o.out, "  $ mete %s --out data &    # on each node\n", strings.Join(args, " "))
	}
}

func agentFolder(n int) string { return fmt.Sprint("node-", n) }

// await shows the fleet's status once it is done, and checks that every agent's link leads to just the bytes that it should.
func (o *operator) await() {
	status := strings.SplitAfter(string(o.show("status", "--join", o.join, "--secret", "secret", "--wait", "5m")), "\n")
	for n := 0; n < agents && o.err == nil; n++ {
		for name, want := range o.files {
			if got, err := os.ReadFile(filepath.Join(o.Dir, agentFolder(n), "current", name)); !bytes.Equal(got, want) {
				o.err = errors.Join(fmt.Errorf("%s is wrong on %s", name, agentFolder(n)), err)
			}
		}
	}
	for n := 0; n < min(answerLines, len(status)) && o.err == nil; n++ {
		fmt.Fprint(o.out, "  ", status[n])
	}
}

func (o *operator) say(paragraph string) {
	if o.err == nil {
		fmt.Fprintf(o.out, "\n%s\n\n", paragraph)
	}
}
