package rest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/knownbug"
)

// connectionsFor makes a request for each of many files that have one size and one mtime. %s stands for the name.
func connectionsFor(t *testing.T, request string, fileOf func(name string) dataset.File) (connections int) {
	faketime.Test(t, func(t *testing.T) {
		server := new(stutterer)
		transport := server.transport(t)
		for n := range 4 * lookalikeGap {
			name := fmt.Sprintf("%c%d", 'a'+n%5, n)
			if _, err := ask(ForRead(t.Context(), fileOf(name), false), transport, fmt.Sprintf(request, name)); err != nil {
				t.Fatalf("the request for %s was wasted: %v", name, err)
			}
		}
		connections = server.connections
	})
	return connections
}

func unhashedFile(string) dataset.File { return dataset.File{Size: 100, Version: `"5f5e1000-64"`} }

func hashedFile(name string) dataset.File {
	f := unhashedFile(name)
	f.Checksum = f.Checksum.WithAlgorithm(dataset.SHA256).WithSum(strings.Repeat(name[:1], 64))
	return f
}

func TestFilesWithOneSizeAndTimeShareConnections(t *testing.T) {
	t.Parallel()
	if n := connectionsFor(t, "HEAD %s", func(string) dataset.File { return dataset.File{} }); n > 2*lookalikeRun+1 { // two for each answer that begins the run, and a lane
		t.Errorf("their HEADs took %d connections", n)
	}
	if n := connectionsFor(t, "GET %s bytes=0-99", hashedFile); n > 1 {
		t.Errorf("their reads took %d connections", n)
	}
}

func TestUnhashedFilesWithOneSizeAndTimeShareConnections(t *testing.T) {
	t.Parallel()
	var broken error
	if n := connectionsFor(t, "GET %s bytes=0-99", unhashedFile); n > 2 {
		broken = fmt.Errorf("their reads took %d connections", n)
	}
	knownbug.Expect(t, "equal-files-use-up-ports", broken)
}

func TestACopyOfAnAnswerIsNotTakenForAHashedFile(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		transport := (&stutterer{again: 1}).transport(t)
		ask(ForRead(t.Context(), hashedFile("a"), false), transport, "GET a bytes=0-99")
		if got, err := ask(ForRead(t.Context(), hashedFile("b"), false), transport, "GET b bytes=0-99"); err != ErrRepeated {
			t.Errorf("b got %s: %v", got, err)
		}
	})
}

func TestACopyOfAnAnswerIsNotTakenOnALaneOfLookalikes(t *testing.T) {
	t.Parallel()
	for before := range 2 * lookalikeRun {
		faketime.Test(t, func(t *testing.T) {
			server := new(stutterer)
			transport := server.transport(t)
			for n := range before + 1 {
				server.again = 1 // on each new connection
				ask(t.Context(), transport, fmt.Sprint("HEAD a", n))
			}
			server.again = 0
			if got, err := ask(t.Context(), transport, "HEAD missing"); !strings.HasPrefix(got, "404") {
				t.Errorf("after %d lookalikes, a missing file got %s: %v", before, got, err)
			}
		})
	}
}

func TestPollsOfLookalikesTakeNoLane(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var heads lookalikeHeads
		for n := range uint32(4 * lookalikeRun) {
			heads.note(1, n)
		}
		for n := range uint32(4 * lookalikeRun) {
			if time.Sleep(2 * lookalikePause); heads.needLane(&http.Request{Method: http.MethodHead}) {
				t.Fatalf("poll %d takes a lane", n)
			}
			heads.note(1, n)
		}
	})
}

// nginx answers so for files of one size and time. The tests that count a listing's requests use servers whose answers all differ.
func TestIdenticalAnswersThatCostNoChunkAreAskedForTwiceAtMost(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"HEAD a%d", "GET a%d"} {
		faketime.Test(t, func(t *testing.T) {
			server := new(stutterer)
			transport := server.transport(t)
			for n := range 20 {
				_, err := ask(t.Context(), transport, fmt.Sprintf(request, n))
				if sent := server.traffic.Requests.Swap(0); err != nil || sent < 1 || sent > 2 {
					t.Errorf(request+" took %d requests: %v", n, sent, err)
				}
			}
		})
	}
}
