package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// A reader follows the manual, as a user who is not root. Each host is a home folder, with a shell that stays open.
type reader struct {
	*testing.T
	dir    string
	names  *strings.Replacer // puts this machine's addresses and paths for the manual's
	shells map[string]*loginShell
}

type loginShell struct {
	*process
	input    io.Writer
	commands int
}

func newReader(t *testing.T, names ...string) *reader {
	t.Parallel()
	dir, err := os.MkdirTemp(onDisk("/tmp"), "mete-manual") // another user may not reach TMPDIR
	check(t, err)
	t.Cleanup(func() { exec.Command("sh", "-c", `chmod -R u+w "$0"; rm -rf "$0"`, dir).Run() })
	// Another process writes these, as a program that this one had open for writing could be busy in another test's child.
	check(t, exec.Command("sh", "-ec", `cd "$0"; mkdir bin; mete=$(command -v mete); ln -L "$mete" bin || cp "$mete" bin; printf '%s\n' '#!/bin/sh' "$1" >bin/ssh; chmod -R 755 bin; chmod 777 .`, dir,
		`while [ "$1" = -o ]; do shift 2; done; HOME=$HOMES/$1; shift; mkdir -p "$HOME" && cd && exec sh -c "$*"`).Run())
	return &reader{t, dir, strings.NewReplacer(names...), map[string]*loginShell{}}
}

func (r *reader) login(host string) *loginShell {
	const nobody = 65534
	cmd := exec.Command("bash", "-e")
	s := &loginShell{process: &process{cmd: cmd, log: filepath.Join(r.dir, host+".log"), ended: make(chan struct{})}}
	log, err := os.Create(s.log)
	check(r, err)
	defer log.Close()
	leader := exec.Command("sleep", "3600") // until it is reaped, the id of the shell's group passes to no other
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(r, leader.Start())
	r.Cleanup(func() {
		syscall.Kill(-leader.Process.Pid, syscall.SIGKILL)
		leader.Wait()
	})
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = r.dir, log, log, &syscall.SysProcAttr{Setpgid: true, Pgid: leader.Process.Pid}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	cmd.Env = []string{"PATH=" + r.dir + "/bin:/usr/bin:/bin", "HOMES=" + r.dir, "HOME=" + filepath.Join(r.dir, host), "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0 halt_on_error=1",
		"METE_NICE=1", "METE_PATIENCE=1h"} // so that a busy machine starves no host, and none is taken for dead
	s.input, err = cmd.StdinPipe()
	check(r, err)
	check(r, cmd.Start())
	go func() {
		cmd.Wait()
		close(s.ended)
	}()
	fmt.Fprintln(s.input, `test "$EUID" != 0; umask 022; mkdir -p "$HOME"; cd`)
	return s
}

var anyURL = regexp.MustCompile(`\w+://[^/:]*`)

// on runs a script, in which every command must succeed.
func (r *reader) on(host string, script ...string) {
	r.Helper()
	if r.shells[host] == nil {
		r.shells[host] = r.login(host)
	}
	s, text := r.shells[host], r.names.Replace(strings.Join(script, "\n"))
	for _, url := range anyURL.FindAllString(text, -1) {
		if url != "http://127.0.0.1" && !strings.HasPrefix(url, "spiffe:") { // which is only a name
			r.Fatalf("%s is not on this machine:\n%s", url, text)
		}
	}
	s.commands++
	r.Logf("on %s:\n%s", host, text)
	fmt.Fprintf(s.input, "{\n%s\n} </dev/null; echo \"script %d gave $?.\"\n", text, s.commands)
	if s.await(r, fmt.Sprintf(`script %d gave \d+\.`, s.commands), 1); !strings.Contains(string(s.output()), fmt.Sprintf("script %d gave 0.", s.commands)) {
		r.Fatalf("the script failed:\n%s", s.output())
	}
}

// sees waits for something that a command in the background prints.
func (r *reader) sees(host, text string) { r.shells[host].await(r, regexp.QuoteMeta(text), 1) }

func (r *reader) page(name string) string {
	text, err := os.ReadFile(filepath.Join("../../docs", name))
	check(r, err)
	return string(text)
}

var codeInMarkdown = regexp.MustCompile("(?s)```\\w*\n(.*?)```|\n\n((?:    [^\n]*\n)+)|`([^`]+)`")

var prompted = regexp.MustCompile(`(?m)^\$ (.*)`)

// quote returns the first block or span of code in a page that has some words. Of a block with prompts, it returns only the commands.
func (r *reader) quote(page, words string) string {
	r.Helper()
	for _, match := range codeInMarkdown.FindAllStringSubmatch(r.page(page), -1) {
		if code := strings.Join(match[1:], ""); strings.Contains(code, words) {
			if commands := prompted.FindAllStringSubmatch(code, -1); commands != nil {
				code = ""
				for _, command := range commands {
					code += command[1] + "\n"
				}
			}
			return strings.TrimSpace(code)
		}
	}
	r.Fatalf("%s no longer shows %q", page, words)
	return ""
}
