package agent

// This file passes on what the hook and --prepare print, and finds in it why they have failed.

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// fullWords are what the C library, Node.js and SQLite say of a full disk.
var fullWords = regexp.MustCompile(`(?i)no space left on device|ENOSPC|disk is full`)

// A printout is a pipe for the output of one run of a command.
type printout struct {
	reader, writer *os.File
	// finish closes the writer, and waits until the text has been passed on. It may be called again.
	finish func()

	last     atomic.Pointer[string]
	saidFull atomic.Bool
}

// lastLine is the last line that was not blank.
func (p *printout) lastLine() string { return *cmp.Or(p.last.Load(), new("")) }

// copyOutput returns a pipe whose text goes on to a file.
func copyOutput(to *os.File) (*printout, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p, ended, dismiss := &printout{reader: reader, writer: writer}, make(chan struct{}), startRelief(reader, to)
	go func() {
		defer close(ended)
		p.copy(to)
	}()
	p.finish = sync.OnceFunc(func() {
		writer.Close()
		go func() { // The caller has finished with the reader by now.
			<-ended
			reader.Close()
			dismiss()
		}()
		select {
		case <-ended:
		case <-time.After(time.Second): // the command has left a job running, which has the pipe too
		}
	})
	return p, nil
}

func (p *printout) copy(to *os.File) {
	const longest = 256 // as status shows it
	lines, recent := bufio.NewReaderSize(p.reader, longest), []byte(nil)
	for atStart, err := true, error(nil); err == nil || err == bufio.ErrBufferFull; atStart = err == nil {
		var part []byte
		part, err = lines.ReadSlice('\n')
		_, _ = to.Write(part) // the command must not block on a log that has gone
		if line := strings.TrimSpace(string(part)); atStart && line != "" {
			p.last.Store(&line)
		}
		if recent = append(recent[max(len(recent)-32, 0):], part...); fullWords.Match(recent) { // a long line may be cut within the words
			p.saidFull.Store(true)
		}
	}
}

// startRelief starts a process that takes over the copying if the agent exits. A server that the command has left running would otherwise
// die of SIGPIPE. The caller calls dismiss once the pipe has no writer.
func startRelief(from, to *os.File) (dismiss func()) {
	cmd := exec.Command("/bin/sh", "-c", "read line; exec cat <&3")
	cmd.Stdout, cmd.ExtraFiles, cmd.SysProcAttr = to, []*os.File{from}, &syscall.SysProcAttr{Setpgid: true}
	alive, err := cmd.StdinPipe()
	if err != nil || cmd.Start() != nil { // that is no reason to skip the command
		return func() {}
	}
	return func() {
		alive.Close()
		_ = cmd.Wait()
	}
}
