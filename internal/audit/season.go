package audit

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A season is a stage on which the audit plays an operator who publishes releases; see season_draw.go. season_check.go judges its record.
type season struct {
	*stage
	ctx       context.Context
	dice      dice
	door      string
	agents    []*actor // by peer; nil for one that lies, is dead or is no agent
	stopLiars func() error
	holders   []*holder

	names     []string // of the releases that can be pointed at, oldest first
	current   string
	published int

	mu       sync.Mutex
	contents map[string]content // by release
	chunks   map[string]int     // numbers each chunk of every release, by its bytes
	rotten   map[int]bool       // the peers whose disks have had rot
}

func (s *stage) playSeason(ctx context.Context) (err error) {
	n := &season{stage: s, ctx: ctx, dice: dice{rand.New(rand.NewPCG(s.Seed, 15))}, agents: make([]*actor, len(s.Peers)),
		stopLiars: func() error { return nil }, contents: map[string]content{}, chunks: map[string]int{}, rotten: map[int]bool{}}
	s.vault = &Vault{Record: NewRecord()}
	s.vault.Throttle(100 / s.Busy.Seconds())
	door, closeDoor, err := s.serve(n.serveRepository)
	if err != nil {
		return err
	}
	defer closeDoor()
	n.door = door
	defer func() {
		for _, h := range n.holders {
			h.release()
		}
		var leaving sync.WaitGroup
		for _, a := range n.live() {
			leaving.Go(a.leave)
		}
		leaving.Wait()
		err = errors.Join(err, n.stopLiars())
	}()
	for _, step := range s.Season {
		if err := n.take(step); err == errStranded {
			return ctx.Err()
		} else if err != nil {
			return err
		}
		s.vault.Note(Entry{Kind: Fault, Text: step.Kind})
	}
	return ctx.Err()
}

func (n *season) repository() string { return n.path("repository") + "/" }

func (n *season) live() []*actor {
	return slices.DeleteFunc(slices.Clone(n.agents), func(a *actor) bool { return a == nil })
}

// take plays one step.
func (n *season) take(step Step) error {
	switch step.Kind {
	case publishes, killedPublish, rejects:
		name, err := n.publish(step.Kind)
		if err != nil {
			return err
		}
		return n.point(step, name, "")
	case rollsBack:
		return n.point(step, pick(n.dice, n.others()...), "")
	case promotes, callsOff:
		name, err := n.publish(publishes)
		if err != nil {
			return err
		} else if err := n.point(step, name, peerName(step.Peer)); err != nil {
			return err
		} else if step.Kind == callsOff {
			name = n.current
		}
		return n.point(Step{}, name, "")
	case forgets:
		name := pick(n.dice, n.others()...)
		if _, err := n.mete(nil, "release", n.repository(), "--forget", name); err != nil {
			return err
		}
		n.names = slices.DeleteFunc(n.names, func(other string) bool { return other == name })
		return n.take(Step{Kind: publishes, Mishaps: step.Mishaps})
	case holds:
		n.hold(n.agents[step.Peer])
		return n.take(Step{Kind: publishes, Mishaps: step.Mishaps})
	}
	return n.fetchOld(step)
}

// others returns the releases that are sound, and are not current.
func (n *season) others() []string {
	return slices.DeleteFunc(slices.Clone(n.names), func(name string) bool { return name == n.current })
}

// publish lists a new release, and does not point at it yet.
func (n *season) publish(kind string) (name string, err error) {
	n.mu.Lock()
	c := n.contents[fmt.Sprint("r", n.published)].next(n.dice, kind == rejects)
	n.published++
	name = fmt.Sprint("r", n.published)
	n.contents[name] = c
	n.mu.Unlock()
	source := n.path("source")
	err = os.RemoveAll(source)
	for file, data := range c {
		path := filepath.Join(source, file)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644))
	}
	n.vault.Note(Entry{Kind: Released, Text: name, Ranges: n.number(c), N: count(kind == rejects)})
	env := []string{"XDG_CACHE_HOME=" + n.path("cache")}
	args := []string{"publish", source, n.repository(), "--as", name, "--no-switch", "--chunk-size", fmt.Sprint(n.ChunkSize), "--peers", fmt.Sprint(n.members())}
	for tries := 0; tries < 3 && kind == killedPublish; tries++ {
		brief, kill := context.WithTimeout(n.ctx, 10*time.Millisecond+n.dice.upTo(60*time.Millisecond))
		cmd := exec.CommandContext(brief, n.program, args...)
		cmd.Env = append(os.Environ(), env...)
		_ = cmd.Run() // it is meant to be killed
		kill()
	}
	if err == nil {
		_, err = n.mete(env, args...)
	}
	if kind != rejects {
		n.names = append(n.names, name)
	}
	return name, err
}

// number gives each chunk of a release its number, and returns those. A chunk that several releases have gets one number.
func (n *season) number(c content) (ranges Ranges) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c)) {
		for chunk := range slices.Chunk(c[name], n.ChunkSize) {
			number, known := n.chunks[string(chunk)]
			if len(chunk) < 16 { // another file might end in the same bytes
				continue
			} else if !known {
				number = len(n.chunks)
				n.chunks[string(chunk)] = number
			}
			if last := len(ranges) - 1; last >= 0 && ranges[last][1] == number {
				ranges[last][1]++
			} else {
				ranges = append(ranges, [2]int{number, number + 1})
			}
		}
	}
	return ranges
}

// serveRepository is a web server for the repository's folder, which meters and throttles the data.
func (n *season) serveRepository(w http.ResponseWriter, r *http.Request) {
	reader, _, _ := r.BasicAuth()
	asked, path := n.vault.Record.now(), filepath.Join(n.repository(), filepath.Clean("/"+r.URL.Path))
	data, err := os.ReadFile(path)
	var from, last int
	_, unranged := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last)
	switch {
	case n.vault.outages.Load() > 0:
		w.WriteHeader(http.StatusServiceUnavailable)
	case err != nil:
		w.WriteHeader(http.StatusNotFound)
	case !strings.HasPrefix(r.URL.Path, "/data/") || r.Method == http.MethodHead:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	case unranged != nil || from > last || last >= len(data):
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
	default:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, last, len(data)))
		w.Header().Set("Content-Length", fmt.Sprint(last+1-from))
		w.WriteHeader(http.StatusPartialContent)
		for chunk := range slices.Chunk(data[from:last+1], n.ChunkSize) {
			if !n.vault.await(r.Context(), reader, Dataset{}, 0) {
				panic(http.ErrAbortHandler)
			}
			n.mu.Lock()
			number, known := n.chunks[string(chunk)]
			n.mu.Unlock()
			if !known {
				number = -1
			}
			n.vault.Note(Entry{Peer: reader, Kind: Served, N: number, Asked: asked})
			w.Write(chunk)
			http.NewResponseController(w).Flush()
		}
	}
}

// command returns that of a peer's agent or get.
func (n *season) command(verb string, peer int, release string) []string {
	command := slices.Concat([]string{"env", "XDG_STATE_HOME=" + n.path(peerName(peer)+".state"), n.program, verb, fmt.Sprintf("http://%s:secret@%s/", peerName(peer), n.door), "--release", release},
		n.declaration(), n.identity(peer))
	if part := n.Peers[peer].Part; part != "" {
		n.vault.Note(Entry{Kind: Fault, Text: partialFollower})
		command = append(command, "--include", "/"+part+"/**")
	}
	return command
}

// startAgents starts those of the honest peers.
func (n *season) startAgents() error {
	for peer, role := range n.Peers {
		if role.Behaviour != "" || role.Dead || role.Latecomer {
			continue
		}
		w := n.view(peerName(peer))
		proxy, err := n.proxy(peer)
		w.Command = append(n.command("agent", peer, "current"), "--peer-proxy", proxy, "--every", "1s", "--keep", fmt.Sprint(n.Keep), "--prepare", `! ls "$1"/*/`+rejectedFile)
		w.look = func() { n.look(w, role.Part) }
		n.terms.Honest = append(n.terms.Honest, w.Name)
		if role.Follower {
			n.terms.Followers = append(n.terms.Followers, w.Name)
		}
		n.agents[peer] = &actor{Watcher: w, dice: rand.New(rand.NewPCG(n.Seed, uint64(peer)))}
		if err = errors.Join(err, os.Mkdir(w.Folder, 0o755), w.Launch()); err != nil {
			return err
		}
	}
	return nil
}

// isExact reports whether a folder has just a release's files, or those of one part.
func (n *season) isExact(folder, release, part string) bool {
	n.mu.Lock()
	c := maps.Clone(n.contents[release])
	n.mu.Unlock()
	maps.DeleteFunc(c, func(name string, _ []byte) bool { return !strings.HasPrefix(name, part) })
	for name, want := range c {
		if got, _ := os.ReadFile(filepath.Join(folder, name)); !bytes.Equal(got, want) {
			return false
		}
	}
	return len(c) > 0 && len(filesIn(folder+"/")) == len(c)
}

func shownBy(w *Watcher) string {
	link, _ := os.Readlink(filepath.Join(w.out(), "current"))
	return strings.TrimPrefix(link, "releases/")
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// look notes what an agent shows. It starts again if the agent switches meanwhile, since the version that it has left may then be pruned.
func (n *season) look(w *Watcher, part string) {
	w.looking.Lock()
	defer w.looking.Unlock()
	for {
		name := shownBy(w)
		if exact := name == "" || n.isExact(filepath.Join(w.out(), "current"), name, part); name == shownBy(w) {
			w.note(Entry{Kind: Shows, Text: name, N: count(exact)})
			return
		}
	}
}

func isReady(w *Watcher, release string) bool {
	_, err := os.Stat(filepath.Join(w.out(), "releases", release+".json"))
	return err == nil
}

// point moves the pointer, with to for a roll-out, and returns when the fleet has followed it through the step's mishaps.
func (n *season) point(step Step, name, to string) error {
	for _, a := range n.live() {
		for _, kept := range []string{shownBy(a.Watcher), name} {
			if isReady(a.Watcher, kept) {
				a.note(Entry{Kind: Keeps, Text: kept})
			}
		}
	}
	args := []string{"release", n.repository(), name}
	if to != "" {
		args = append(args, "--to", to)
	} else {
		n.current = name
	}
	if err := n.stopLiars(); err != nil {
		return err
	}
	stop, err := n.plot(access{url: n.repository()}, true, "--release", name)
	if err != nil {
		return err
	}
	n.stopLiars = sync.OnceValue(stop)
	n.vault.Note(Entry{Kind: Pointed, Text: name, Peer: to})
	if _, err := n.mete(nil, args...); err != nil {
		return err
	} else if len(n.live()) == 0 {
		if err := n.startAgents(); err != nil {
			return err
		}
	}
	return n.endure(step, func(ctx context.Context) { n.awaitStatus(ctx, !slices.Contains(n.names, n.current)) })
}

// endure stages a step's mishaps while work goes on, which has the usual grace after them. It then waits as long for the fleet.
func (n *season) endure(step Step, work func(context.Context)) error {
	ctx, stop := context.WithCancel(n.ctx)
	defer stop()
	var working sync.WaitGroup
	working.Go(func() { work(ctx) })
	defer working.Wait()
	var faults errgroup.Group
	for _, m := range step.Mishaps {
		faults.Go(func() error {
			if slices.Contains(fleetMishaps, m.Kind) {
				n.befall(ctx, m)
				return nil
			}
			n.mu.Lock()
			n.rotten[m.Side[0]] = n.rotten[m.Side[0]] || m.Kind == "rotten-disk"
			n.mu.Unlock()
			return n.agents[m.Side[0]].undergo(ctx, m)
		})
	}
	if err := faults.Wait(); err != nil {
		stop()
		return err
	}
	defer time.AfterFunc(grace, stop).Stop()
	working.Wait()
	settled := false
	for ; !settled && ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		for _, a := range n.live() {
			a.look()
			if newest := fmt.Sprint("r", n.published); isReady(a.Watcher, newest) {
				a.note(Entry{Kind: Ready, Text: newest})
			}
		}
		settled = !slices.ContainsFunc(CheckSeason(n.terms, append(n.vault.Record.Entries(), Entry{Kind: Deadline})).Violations, func(v Violation) bool { return v.Promise == Finishes })
	}
	for _, h := range n.holders {
		h.note(Entry{Kind: Holds, Text: h.name, N: count(n.isExact(h.path, h.name, ""))})
	}
	if n.vault.Note(Entry{Kind: Deadline}); !settled {
		return errStranded
	}
	return nil
}

// awaitStatus runs 'mete status --wait', which tolerates just the members that lie or are dead. It looks at the fleet as soon as that has answered.
func (n *season) awaitStatus(ctx context.Context, rejected bool) {
	absent, limit := n.members()-len(n.terms.Honest)+len(n.terms.Followers), "1h"
	if rejected {
		limit = (2 * n.Busy).String()
	}
	cmd := exec.CommandContext(ctx, n.program, "status", "--fleet", n.path("fleet.json"), "--key", n.path("keys/"+n.terms.Honest[0]+".key"),
		"--wait", limit, "--refresh", "200ms", "--timeout", "2s", "--tolerate", fmt.Sprint(absent))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	said, _ := cmd.CombinedOutput() // its status goes on record
	for _, a := range n.live() {
		a.look()
	}
	n.vault.Note(Entry{Kind: Waited, N: cmd.ProcessState.ExitCode(), Text: string(said)})
}

// fetchOld has a new follower get a release from the fleet. That is an old one, if some member that has had no rot keeps any.
func (n *season) fetchOld(step Step) error {
	peer, name := len(n.Peers)-1, ""
	for _, kept := range slices.Backward(n.names) {
		for member, a := range n.agents[:n.members()] {
			if a != nil && !n.rotten[member] && isReady(a.Watcher, kept) {
				name = kept
			}
		}
	}
	if name == "" {
		return nil
	}
	w := n.view(peerName(peer))
	w.look, w.Command = func() {}, append(n.command("get", peer, name), "--linger", "0")
	if err := errors.Join(os.MkdirAll(w.Folder, 0o755), empty(w.Folder), w.Launch()); err != nil {
		return err
	}
	return n.endure(step, func(ctx context.Context) {
		w.awaitDone(ctx)
		w.note(Entry{Kind: Fetched, Text: name, N: count(closed(w.done)) + count(n.isExact(w.out(), name, n.Peers[peer].Part))})
		w.Stop(syscall.SIGTERM)
	})
}

// A holder is a job under 'mete run', which lasts until the season ends.
type holder struct {
	*actor
	name, path string
	release    func()
}

// hold starts one, unless the agent shows no release.
func (n *season) hold(a *actor) {
	name := shownBy(a.Watcher)
	cmd := exec.Command(n.program, "run", a.out(), "--release", name, "--", "sh", "-c", `echo "$METE_PATH"; exec cat`)
	input, err1 := cmd.StdinPipe()
	output, err2 := cmd.StdoutPipe()
	if name == "" || errors.Join(err1, err2, cmd.Start()) != nil {
		return
	}
	path, _ := bufio.NewReader(output).ReadString('\n')
	a.note(Entry{Kind: Holds, Text: name, N: count(n.isExact(strings.TrimSpace(path), name, ""))})
	n.holders = append(n.holders, &holder{a, name, strings.TrimSpace(path), func() {
		input.Close()
		io.Copy(io.Discard, output)
		cmd.Wait()
	}})
}
