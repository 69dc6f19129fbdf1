package source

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
		r := &Reader{Source: mustNew(t, url), ChunkSize: 1, IdleTimeout: stoppedIdle}
		r.OnRetry = func(err error, _ time.Duration) { t.Fatal(err) }
		must(t, r.Read(t.Context(), dataset.File{Size: 2, Object: "/file", Version: `"v"`}, 0, make([]byte, 2), func(int) { fmt.Println("chunk") }))
		return
	}
	rest := make(chan struct{})
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		canned(206, "a", "ETag", `"v"`, "Content-Range", "bytes 0-1/2", "Content-Length", "2")(w, r)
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
	must(t, err)
	must(t, peer.Start())
	lines := bufio.NewScanner(out)
	lines.Scan() // the first chunk has arrived

	must(t, peer.Process.Signal(syscall.SIGSTOP))
	time.Sleep(stoppedIdle * 3 / 2)
	must(t, peer.Process.Signal(syscall.SIGCONT))
	time.Sleep(stoppedIdle / 10) // let its overdue timers fire before the data can win the race
	close(rest)
	for lines.Scan() {
		t.Log(lines.Text())
	}
	must(t, peer.Wait())
}
