package source_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

const (
	stoppedURLEnv = "METE_TEST_STOPPED_URL"
	stoppedIdle   = time.Second
)

// A peer that is stopped for longer than its idle timeout must not, on waking,
// give up on an answer that it has paid for.
func TestStoppedProcessDoesNotPayAgain(t *testing.T) {
	t.Parallel()
	if url := os.Getenv(stoppedURLEnv); url != "" {
		r := &source.Reader{Source: MustNew(t, url), ChunkSize: 1, IdleTimeout: stoppedIdle}
		r.OnRetry = func(err error, _ time.Duration) { t.Fatal(err) }
		Must(t, r.Read(t.Context(), dataset.File{Size: 2, Object: "/file", Version: `"v"`}, 0, make([]byte, 2), func(int) { fmt.Println("chunk") }))
		return
	}
	rest := make(chan struct{})
	url := Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Canned(206, "a", "ETag", `"v"`, "Content-Range", "bytes 0-1/2", "Content-Length", "2")(w, r)
		w.(http.Flusher).Flush()
		select {
		case <-rest:
			w.Write([]byte("b"))
		case <-r.Context().Done():
		}
	}))
	peer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	peer.Env = append(os.Environ(), stoppedURLEnv+"="+url+"file")
	out, err := peer.StdoutPipe()
	Must(t, err)
	Must(t, peer.Start())
	lines := bufio.NewScanner(out)
	lines.Scan() // the first chunk has arrived

	Must(t, peer.Process.Signal(syscall.SIGSTOP))
	time.Sleep(stoppedIdle * 3 / 2)
	Must(t, peer.Process.Signal(syscall.SIGCONT))
	time.Sleep(stoppedIdle / 10) // let its overdue timers fire before the data can win the race
	close(rest)
	for lines.Scan() {
		t.Log(lines.Text())
	}
	Must(t, peer.Wait())
}
