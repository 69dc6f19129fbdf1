package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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

	process *os.Process
	settled chan struct{} // closed when it is done, or has been running for a few seconds
	done    chan struct{}
	exited  chan struct{}
}

func (w *Watcher) note(e Entry) {
	e.Peer = w.Name
	w.Note(e)
}

func (w *Watcher) out() string { return filepath.Join(w.Folder, "copy") }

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
	owed, heard := w.Unsaid(), began
	for owed > 0 && time.Since(heard) < silence && !closed(w.exited) {
		time.Sleep(100 * time.Millisecond)
		if left := w.Unsaid(); left < owed {
			owed, heard = left, time.Now()
		}
	}
	w.overtime += time.Since(began)
	w.Stop(syscall.SIGKILL)
	return nil
}

// launch starts a process that is Alone, Mistaken, or neither.
func (w *Watcher) launch(as Kind) error {
	args := slices.Concat(w.Command, []string{"--json", "--out", w.out(), "--max-reads", fmt.Sprint(w.MaxReads)})
	w.note(Entry{Kind: Launched, N: w.MaxReads})
	if as != "" {
		w.note(Entry{Kind: as})
	}
	if as == Alone {
		args = append(args, "--listen", "127.0.0.1:0", "--peer-proxy", "socks5://127.0.0.1:1")
	}
	log, err := os.OpenFile(w.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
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
	w.process, w.settled, w.done, w.exited = cmd.Process, make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		w.listen(events)
		cmd.Wait()
		w.note(Entry{Kind: Exited, N: cmd.ProcessState.ExitCode(), Text: cmd.ProcessState.String()})
		w.Inspect()
		close(w.exited)
	}()
	return nil
}

func (w *Watcher) listen(events io.Reader) {
	lines := bufio.NewScanner(events)
	lines.Buffer(nil, 64<<20)
	for reports := 0; lines.Scan(); {
		var e struct {
			Event              Kind
			Ranges             Ranges
			Rule, Peer, Reason string
		}
		if json.Unmarshal(lines.Bytes(), &e) != nil {
			continue // cut short by a kill
		}
		if e.Event == Progress {
			reports++
		}
		// The output must be whole at any moment, not only when the peer says so.
		if e.Event == Done || e.Event == Progress {
			w.noteOutput()
		}
		w.note(Entry{Kind: e.Event, Ranges: e.Ranges, Text: cmp.Or(e.Rule, e.Peer, e.Reason)})
		if (e.Event == Done || reports == reportsToSync) && !closed(w.settled) {
			close(w.settled)
		}
		if e.Event == Done && !closed(w.done) {
			close(w.done)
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

// Stop sends SIGKILL or SIGTERM, and waits. A peer that ignores the latter gets the former, unexcused.
func (w *Watcher) Stop(signal syscall.Signal) {
	if w.process == nil || closed(w.exited) {
		return
	}
	w.noteUsage()
	w.note(Entry{Kind: Signalled, Text: map[syscall.Signal]string{syscall.SIGKILL: "kill", syscall.SIGTERM: "term"}[signal]})
	w.process.Signal(signal)
	select {
	case <-w.exited:
	case <-time.After(time.Minute):
		w.process.Kill()
		<-w.exited
	}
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

func (w *Watcher) noteOutput() {
	e := Entry{Kind: Output}
	if top, err := os.Stat(w.out()); err == nil {
		sum := sha256.New()
		for _, f := range w.Data.files() {
			path := filepath.Join(w.out(), f.name)
			if info, err := os.Stat(path); err == nil {
				data, _ := os.ReadFile(path)
				sum.Write(data)
				e.N = max(e.N, int(info.ModTime().UnixNano()))
			}
		}
		if now, err := os.Stat(w.out()); top.IsDir() && err == nil && !os.SameFile(top, now) {
			w.noteOutput() // the tree was swapped, and the old one may have been half removed
			return
		}
		e.Text = fmt.Sprintf("%x", sum.Sum(nil))
	}
	w.note(e)
}

// Inspect notes the output, and which chunks lie at their own offset in any file
// of the folder. No process may be running.
func (w *Watcher) Inspect() {
	w.noteOutput()
	found, size := make([]bool, w.Data.Chunks()), w.Data.ChunkSize
	for _, path := range filesIn(w.Folder) {
		has, _ := os.ReadFile(path)
		for _, f := range w.Data.files() {
			for from := 0; from < len(f.bytes); from += size {
				chunk, to := f.firstChunk+from/size, min(from+size, len(f.bytes))
				found[chunk] = found[chunk] || to <= len(has) && bytes.Equal(has[from:to], f.bytes[from:to])
			}
		}
	}
	var ranges Ranges
	for chunk, ok := range found {
		if last := len(ranges) - 1; ok && last >= 0 && ranges[last][1] == chunk {
			ranges[last][1]++
		} else if ok {
			ranges = append(ranges, [2]int{chunk, chunk + 1})
		}
	}
	w.note(Entry{Kind: OnDisk, Ranges: ranges})
}

func filesIn(folder string) (paths []string) {
	filepath.WalkDir(folder, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}
