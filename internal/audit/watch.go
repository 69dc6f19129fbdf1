package audit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Watcher runs one peer, a process at a time, and notes what can be seen of it.
// Its methods are for one goroutine.
type Watcher struct {
	Name    string
	Command []string // but for --out, --json and --max-reads
	Folder  string   // holds the output and whatever the peer keeps beside it
	Data    Dataset
	Log     string // a file for its standard error
	Note    func(Entry)
	Unsaid  func() int // see Record.Unsaid

	MaxReads int
	silence  time.Duration // how long it may name nothing that it owes, when alone; 0 is grace
	overtime time.Duration // how long it has been waited for when alone, beyond the first few seconds

	// An agent syncs two datasets, each with a record of its own. The second Watcher only hears and inspects.
	dataset string
	second  *Watcher

	// In a season, look takes the place of all inspection. It holds looking, since several goroutines call it.
	look    func()
	looking sync.Mutex

	device *device // its disk, if that can lose power

	process *os.Process
	reports int           // of progress
	direct  bool          // it has been seen writing past the page cache
	member  atomic.Bool   // as it last said
	settled chan struct{} // closed when it is done, or has been running for a few seconds
	saving  chan struct{} // closed when it has called something saved
	done    chan struct{}
	exited  chan struct{}
}

// views returns a Watcher for each of the peer's datasets.
func (w *Watcher) views() []*Watcher {
	if w.second != nil {
		return []*Watcher{w, w.second}
	}
	return []*Watcher{w}
}

// note records what befalls the process or its disk, and so all its datasets.
func (w *Watcher) note(e Entry) {
	for _, view := range w.views() {
		view.noteOwn(e)
	}
}

func (w *Watcher) noteOwn(e Entry) {
	e.Peer = w.Name
	w.Note(e)
}

func (w *Watcher) out() string {
	if w.dataset != "" {
		return filepath.Join(w.Folder, w.dataset, "current")
	}
	return filepath.Join(w.Folder, "copy")
}

func (w *Watcher) unsaid() (chunks int) {
	for _, view := range w.views() {
		chunks += view.Unsaid()
	}
	return chunks
}

// Launch starts a process. The one before must have ended.
func (w *Watcher) Launch() error { return w.launch("") }

// LaunchAlone asks the peer what it has kept: it runs it with nobody to get
// anything from, for a few seconds and then until it has named all that it once
// called saved, and kills it. Waiting cannot give it a lost chunk back, so a peer
// is given up on only when it has named none of the rest for minutes.
func (w *Watcher) LaunchAlone() error {
	if err := w.launch(Alone); err != nil {
		return err
	}
	silence := cmp.Or(w.silence, grace)
	select {
	case <-w.settled:
	case <-w.exited:
	case <-time.After(min(30*time.Second, silence)): // it needs the vault even to begin
	}
	began := time.Now()
	owed, heard := w.unsaid(), began
	for owed > 0 && time.Since(heard) < silence && !closed(w.exited) {
		time.Sleep(100 * time.Millisecond)
		if left := w.unsaid(); left < owed {
			owed, heard = left, time.Now()
		}
	}
	w.overtime += time.Since(began)
	w.Stop(syscall.SIGKILL)
	return nil
}

// launch starts a process that is Alone, Mistaken, or neither.
func (w *Watcher) launch(as Kind) error {
	args := slices.Concat(w.Command, []string{"--json", "--max-reads", fmt.Sprint(w.MaxReads)})
	if w.dataset == "" {
		args = append(args, "--out", w.out())
	}
	w.note(Entry{Kind: Launched, N: w.MaxReads})
	if as != "" {
		w.note(Entry{Kind: as})
	}
	if as == Alone {
		args = append(args, "--listen", "127.0.0.1:0", "--peer-proxy", "socks5://127.0.0.1:1")
	}
	log, err := appendTo(w.Log)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stderr, cmd.Env = log, append(os.Environ(), "GOMAXPROCS=2")
	events, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	w.begin(cmd.Process)
	go func() {
		w.listen(events)
		cmd.Wait()
		w.note(Entry{Kind: Exited, N: cmd.ProcessState.ExitCode(), Text: cmd.ProcessState.String()})
		w.Inspect()
		close(w.exited)
	}()
	return nil
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
}

func (w *Watcher) begin(p *os.Process) {
	w.process, w.exited, w.direct = p, make(chan struct{}), false
	w.member.Store(false)
	for _, view := range w.views() {
		view.reports, view.settled, view.saving, view.done = 0, make(chan struct{}), make(chan struct{}), make(chan struct{})
	}
}

// An event is a line that mete prints under --json.
type event struct {
	Event                    Kind
	Ranges                   Ranges
	Reads                    int
	Rule, Peer, Reason, Role string
	ID, Dataset, Host        string
}

func (w *Watcher) listen(events io.Reader) {
	lines := bufio.NewScanner(events)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		var e event
		if json.Unmarshal(lines.Bytes(), &e) != nil {
			continue // cut short by a kill
		}
		if e.Event == Saved && w.device != nil && !w.direct && writesDirectly(w.process.Pid) {
			w.direct = true
			w.note(Entry{Kind: Fault, Text: directIO})
		}
		for _, view := range w.views() {
			if view.dataset == e.Dataset {
				view.hear(e)
			}
		}
	}
}

func (w *Watcher) hear(e event) {
	if w.dataset != "" { // an agent's copy is at its output only once it has switched
		e.Event = cmp.Or(map[Kind]Kind{Done: "verified", "switched": Done}[e.Event], e.Event)
	}
	switch e.Event {
	case Job:
		w.member.Store(e.Role == string(Member))
		w.noteOwn(Entry{Kind: Kind(e.Role)})
	case Progress:
		w.reports++
		w.noteOutput() // it must be whole at any moment, not only when the peer says so
	case Done:
		w.noteOwn(Entry{Kind: Counted, N: e.Reads})
		w.noteOutput()
	}
	if e.Event == Switched {
		defer w.noteOutput()
	}
	w.noteOwn(Entry{Kind: e.Event, Ranges: e.Ranges, Text: cmp.Or(e.Rule, e.Peer, e.Reason, e.ID)})
	if (e.Event == Done || w.reports == reportsToSync) && !closed(w.settled) {
		close(w.settled)
	}
	if e.Event == Saved && !closed(w.saving) {
		close(w.saving)
	}
	if e.Event == Done && !closed(w.done) {
		close(w.done)
	}
}

func (w *Watcher) awaitSaving(ctx context.Context) {
	select {
	case <-w.saving:
	case <-w.settled:
	case <-w.exited:
	case <-ctx.Done():
	case <-time.After(grace):
	}
}

// awaitDone returns when the process has said that all its datasets are done, or has ended.
func (w *Watcher) awaitDone(ctx context.Context) {
	for _, view := range w.views() {
		select {
		case <-view.done:
		case <-w.exited:
		case <-ctx.Done():
		}
	}
}

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Wait returns when the process has ended.
func (w *Watcher) Wait() { <-w.exited }

var signalNames = map[syscall.Signal]string{syscall.SIGKILL: "kill", syscall.SIGTERM: "term"}

// Stop sends SIGKILL or SIGTERM, and waits. A peer that ignores the latter gets the former, unexcused.
func (w *Watcher) Stop(signal syscall.Signal) {
	if w.process == nil || closed(w.exited) {
		return
	}
	w.noteUsage()
	w.note(Entry{Kind: Signalled, Text: signalNames[signal]})
	w.process.Signal(signal)
	select {
	case <-w.exited:
	case <-time.After(time.Minute):
		w.process.Kill()
		<-w.exited
	}
}

// cutPower kills the process, and at once drops all that its disk has not synced.
func (w *Watcher) cutPower() error {
	release := w.device.hold()
	if !closed(w.exited) {
		w.noteUsage()
		w.note(Entry{Kind: Signalled, Text: "kill"})
		w.process.Kill()
	}
	err := errors.Join(w.device.halt(), w.device.remount(nil))
	release()
	w.Wait()
	w.note(Entry{Kind: PowerLost})
	w.Inspect()
	return err
}

func (w *Watcher) noteUsage() {
	figure := func(file, label string) (n int) {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", w.process.Pid, file))
		_, rest, _ := strings.Cut(string(text), label)
		fmt.Sscan(rest, &n)
		return n
	}
	w.note(Entry{Kind: Memory, N: figure("status", "VmHWM:") << 10})
	w.note(Entry{Kind: Received, N: figure("io", "rchar:")})
}
