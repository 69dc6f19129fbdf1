package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// launcher stands in for ssh. Each host is a loopback address, and a link of that name to its folder. The launcher reports
// into the file of stage's own events, so that the two are heard in order, and does so before it looks whether the host is up.
const launcher = `#!/bin/sh
night=${0%%/*} host=$1
shift 2
cd -P "$night/$host" || exit 255
echo '{"event":"launched","host":"'$host'","pid":'$$'}' >>"$night/events"
[ -e "$PWD.down" ] && exit 255
exec env $(cat "$PWD.env") %q "$@"
`

// stagedVault is the vault's address for all hosts. Each reaches it through a proxy, which is its own door.
const stagedVault = "vault.localhost:1"

// A staging is a night on which the audit runs 'mete stage', and does one thing after another to its hosts.
type staging struct {
	*stage
	ctx   context.Context
	dice  *rand.Rand
	hosts []*Watcher
	args  []string
	env   []string

	events  *os.File
	partial []byte // the start of a line

	coordinator *exec.Cmd // nil while none runs
	exited      chan struct{}
	signal      string
}

func hostAddress(peer int) string { return fmt.Sprint("127.0.1.", peer+1) }

func (s *stage) playStaged(ctx context.Context) error {
	g := &staging{stage: s, ctx: ctx, dice: rand.New(rand.NewPCG(s.Seed, 11))}
	if err := g.prepare(); err != nil {
		return err
	}
	defer g.events.Close()
	s.throttle(1)
	defer time.AfterFunc(2*s.Busy, func() { s.throttle(20) }).Stop()
	defer g.stop(syscall.SIGTERM)
	for _, m := range s.Mishaps {
		if err := cmp.Or(g.start(), g.suffer(m)); err != nil {
			return err
		}
	}
	if err := g.start(); err != nil {
		return err
	}
	s.terms.Leaves = len(s.terms.Dead) == 0 // or it keeps trying them
	g.await(grace, func() bool { return g.coordinator == nil || !s.terms.Leaves && g.liveHostsAreDone() })
	s.vault.Note(Entry{Kind: Deadline})
	return ctx.Err()
}

func (g *staging) liveHostsAreDone() bool {
	for peer, h := range g.hosts {
		if !g.Peers[peer].Dead && !closed(h.done) {
			return false
		}
	}
	return true
}

func (g *staging) prepare() (err error) {
	var names []string
	for peer, role := range g.Peers {
		h, err := g.watcher(peer)
		if err != nil {
			return err
		}
		door, err := g.door(h.Name)
		env := fmt.Appendf(nil, "HTTP_PROXY=http://%s NO_PROXY= no_proxy= GOMAXPROCS=2 %s", door, readerEnv+h.Name)
		if err := errors.Join(err, os.WriteFile(h.Folder+".env", env, 0o644), os.Symlink(h.Name, g.path(hostAddress(peer))), setDown(h, role.Dead)); err != nil {
			return err
		}
		g.hosts, names = append(g.hosts, h), append(names, hostAddress(peer)+"="+region(peer))
	}
	if g.Rule == "crash" { // the hosts that are there share all the reads
		g.terms.Bound = max(g.terms.Bound, g.Chunks)
	}
	vault := g.at(stagedVault)
	g.env = append(os.Environ(), vault.env...)
	g.args = append(g.jobFlags(), vault.url, "--out", "copy", "--hosts", strings.Join(names, ","), "--launcher", fmt.Sprintf("sh %q", g.path("ssh")),
		"--patience", g.Patience.String(), "--read-twice", "never", "--timeout", "1h", "--json")
	if err := os.WriteFile(g.path("ssh"), fmt.Appendf(nil, launcher, g.program), 0o644); err != nil {
		return err
	}
	g.events, err = os.Create(g.path("events"))
	return err
}

func setDown(h *Watcher, down bool) error {
	if down {
		return os.WriteFile(h.Folder+".down", nil, 0o644)
	}
	return os.RemoveAll(h.Folder + ".down")
}

// start runs the same command again, unless it is running.
func (g *staging) start() error {
	if g.coordinator != nil {
		return nil
	}
	events, err := appendTo(g.path("events"))
	if err != nil {
		return err
	}
	defer events.Close()
	log, err := appendTo(g.path("stage.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(g.program, append([]string{"stage"}, g.args...)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = events, log, g.env
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	g.coordinator, g.exited, g.signal = cmd, exited, ""
	go func() {
		cmd.Wait()
		close(exited)
	}()
	return nil
}

func (g *staging) stop(signal syscall.Signal) {
	if g.coordinator == nil {
		return
	}
	g.signal = signalNames[signal]
	g.coordinator.Process.Signal(signal)
	select {
	case <-g.exited:
	case <-time.After(time.Minute):
		g.signal = "" // so this kill excuses nothing
		g.coordinator.Process.Kill()
		<-g.exited
	}
	g.ended()
}

// ended notes the coordinator's exit, and then each peer's.
func (g *staging) ended() {
	g.hear()
	g.vault.Note(Entry{Kind: StageEnded, N: g.coordinator.ProcessState.ExitCode(), Text: g.signal})
	g.coordinator = nil
	for _, h := range g.hosts {
		if !g.bury(h) {
			h.note(Entry{Kind: Outlived})
			h.process.Kill()
			g.bury(h)
		}
	}
}

// bury waits for a host's peer to end, and then inspects its disk.
func (g *staging) bury(h *Watcher) (ended bool) {
	if h.process == nil {
		return true
	}
	for began := time.Now(); runsIn(h.process.Pid, h.Folder); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > cmp.Or(g.silence, time.Minute) {
			return false
		}
	}
	h.process = nil
	h.note(Entry{Kind: Exited, N: -1})
	h.Inspect()
	return true
}

// runsIn reports whether a process is alive, and is still the one that was launched in a folder.
func runsIn(pid int, folder string) bool {
	want, _ := os.Stat(folder)
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		has, err := os.Stat(fmt.Sprintf("/proc/%d/task/%s/cwd", pid, thread.Name()))
		return err == nil && os.SameFile(has, want)
	})
}

// hear takes the events that have been written since it was last called.
func (g *staging) hear() {
	news, _ := io.ReadAll(g.events)
	lines := bytes.Split(append(g.partial, news...), []byte("\n"))
	g.partial = lines[len(lines)-1]
	for _, line := range lines[:len(lines)-1] {
		var e struct {
			event
			PID int
		}
		json.Unmarshal(line, &e)
		for peer, h := range g.hosts {
			if e.Host == hostAddress(peer) && e.Event == Launched {
				process, _ := os.FindProcess(e.PID)
				if !runsIn(e.PID, h.Folder) {
					process.Release() // its number may be another's by now, and it can no longer be signalled
				}
				h.begin(process)
				h.note(Entry{Kind: Launched})
			} else if e.Host == hostAddress(peer) && h.done != nil {
				h.hear(e.event)
			}
		}
	}
}

// await hears events until a condition holds, if there is one, or the time is up.
func (g *staging) await(limit time.Duration, condition func() bool) {
	for began := time.Now(); g.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if g.hear(); g.coordinator != nil && closed(g.exited) {
			g.ended()
		}
		if time.Since(began) >= limit || condition != nil && condition() {
			return
		}
	}
}

// suffer stages a mishap of the vault, the coordinator or the first host of its Side.
func (g *staging) suffer(m Mishap) error {
	h := g.hosts[m.Side[0]]
	if m.Saving {
		g.await(grace, func() bool { return closed(h.saving) || closed(h.settled) || g.coordinator == nil })
	}
	if g.await(m.After, nil); slices.Contains(fleetMishaps, m.Kind) {
		go g.befall(g.ctx, Mishap{Kind: m.Kind, For: m.For})
		g.await(m.For, nil)
		return nil
	} else if slices.Contains(deviceMishaps, m.Kind) && h.device == nil {
		m.Kind = "kill"
	}
	h.note(Entry{Kind: Fault, Text: m.Kind})
	switch process := h.process; {
	case m.Kind == killStage:
		g.stop(syscall.SIGKILL)
	case m.Kind == stopStage:
		g.stop(syscall.SIGTERM)
	case m.Kind != "pause":
		return g.takeDown(h, m)
	case process != nil:
		process.Signal(syscall.SIGSTOP)
		thaw := time.AfterFunc(m.For, func() { process.Signal(syscall.SIGCONT) })
		g.await(m.For, nil)
		thaw.Reset(0)
	}
	return nil
}

// takeDown kills a host's peer, and keeps the host out of reach while its disk suffers.
func (g *staging) takeDown(h *Watcher, m Mishap) error {
	err := setDown(h, true)
	g.hear()
	last := h.done
	if h.process != nil {
		h.noteUsage()
		h.note(Entry{Kind: Signalled, Text: "kill"})
		h.process.Kill()
	}
	if m.Kind == powerCut {
		err = errors.Join(err, h.device.halt(), h.device.remount(nil))
	}
	// Once the coordinator launches the host again, it has passed on all that the dead peer said.
	g.bury(h)
	g.await(grace, func() bool { return h.done != last || g.coordinator == nil })
	if m.Kind == powerCut {
		h.note(Entry{Kind: PowerLost})
	}
	h.Inspect()
	err = errors.Join(err, h.damage(m.Kind, g.dice))
	g.await(m.For, nil)
	return errors.Join(err, setDown(h, false))
}
