package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/store"
)

func TestALeftoverCountsAsSetAsideOnlyIfAllItsBytesAre(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "v")
	write := func(path, text string) {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write(out+store.AsideInfix+"1/d/f", "other")
	write(out+store.AsideInfix+"2/d/f", "whole")
	for text, want := range map[string]bool{"": true, "who": true, "whole": true, "wholes": false, "why": false} {
		write(out+"/d/f", text)
		info, _ := disk.OS.Stat(out + "/d/f")
		e := extras{state.At(disk.OS, out), map[string]disk.Info{"/d/f": info, "/d/g": info}}
		if e.isSetAside("/d/f") != want || e.isSetAside("/d/g") {
			t.Errorf("a file with %q counts as set aside: %t", text, !want)
		}
	}
}

// The test stands for a server, such as a database's, that writes a file at the command's request. A bystander would look just the same.
func TestOutputThatAServerWritesForACommandIsKnownAsItsOwn(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "v")
	if err := errors.Join(os.Mkdir(out, 0o755), syscall.Mkfifo(out+"/socket", 0o600), createState(out)); err != nil {
		t.Fatal(err)
	}
	served := make(chan error, 1)
	go func() {
		socket, err := os.OpenFile(out+"/socket", os.O_WRONLY, 0)
		served <- errors.Join(err, os.WriteFile(out+"/index", []byte("cut"), 0o644), socket.Close())
	}()
	run := &commandRun{before: extras{Folder: state.At(disk.OS, out)}, written: map[fileID]bool{}}
	err := guarded{command: `cat "$1/socket"`, arg: out, lock: prepareLock, output: os.Stderr, watched: run}.run(t.Context(), out, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	} else if err = <-served; err != nil {
		t.Fatal(err)
	}
	if len(run.written) == 0 {
		err = errors.New("the file would be set aside, and keep its room")
	}
	knownbug.Expect(t, "unseen-output-holds-room", err)
}
