// Package fleettest runs a whole fleet in one process, on the virtual clock of testing/synctest.
//
// Each peer runs mete's real command line, with real TLS and real files. The network is in memory,
// and all peers read one metered vault. Waiting is nearly free, and no timeout depends on the machine's load.
//
//	fleettest.Run(t, 3, func(f *fleettest.Fleet) {
//		f.Vault.Put("genome.fa", fleettest.Chunks(300, "monday"))
//		f.Peers[:2].Get("--beta", "0.34")
//		f.Peers[:2].AwaitDone()
//		f.Peers[2].Get("--beta", "0.34")
//		f.Peers.AwaitDone()
//		f.Peers.AwaitExit(0)
//	})
//
// The clock moves only while every goroutine waits on a channel or a timer. Code that sleeps while
// another goroutine wants its mutex therefore hangs the test. Kills, SIGSTOP, hooks, mounts and real
// servers need processes; those tests are in cmd/mete.
package fleettest

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh/memnet"
	"mete/internal/status"
)

const (
	// ChunkSize is that of the vault's meter and of every peer.
	ChunkSize = 1000
	// waitLimit is the virtual time after which a wait fails the test.
	waitLimit = 3 * time.Minute
	pollEvery = 20 * time.Millisecond
)

// A Fleet is a roster of peers, their network and their vault. It is also the test's T, inside the bubble.
type Fleet struct {
	*testing.T
	Dir   string // has fleet.json, keys/, the vault's data and out/
	Net   *memnet.Net
	Vault *Vault
	Peers Peers // named p0, p1 and so on, in three regions

	story story
}

// Run calls test with a fleet of idle peers, in parallel with other tests. Whatever still runs at the end is stopped.
// A fleet of no peers has no roster; see Joiners.
func Run(t *testing.T, peers int, test func(*Fleet)) {
	t.Helper()
	t.Parallel()
	now := time.Now()
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now.Round(0))) // a bubble begins in 2000, but files are stamped with the real time
		f := &Fleet{T: t, Dir: t.TempDir(), Net: memnet.New()}
		defer f.story.tellIfFailed(t)
		f.Vault = startVault(f)
		var hosts strings.Builder
		for i := range peers {
			name := fmt.Sprint("p", i)
			f.Peers = append(f.Peers, &Peer{fleet: f, Name: name, Out: filepath.Join(f.Dir, "out", name), key: fleet.KeyPath(f.Dir, name)})
			fmt.Fprintf(&hosts, "%s %[1]s:7946 region%d\n", name, i%3)
		}
		if peers > 0 {
			_, err := fleet.Init(strings.NewReader(hosts.String()), f.Dir)
			f.Must(err)
		}
		test(f)
	})
}

// Must fails the test on an error.
func (f *Fleet) Must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// Until waits for a condition, and reports whether it came true within three virtual minutes.
func Until(condition func() bool) bool {
	for began := time.Now(); !condition(); time.Sleep(pollEvery) {
		if time.Since(began) > waitLimit {
			return false
		}
	}
	return true
}

// WriteFile replaces a file below Dir in one step, and returns its path.
func (f *Fleet) WriteFile(name string, data []byte) string {
	f.Helper()
	path, temp := filepath.Join(f.Dir, name), filepath.Join(f.Dir, ".new")
	f.Must(os.MkdirAll(filepath.Dir(path), 0o755))
	f.Must(os.WriteFile(temp, data, 0o644))
	f.Must(os.Rename(temp, path))
	return path
}

// Mete runs a command on the operator's machine, and requires it to succeed. Paths must be absolute.
func (f *Fleet) Mete(args ...string) *Process {
	f.Helper()
	p := f.start("operator", args)
	p.AwaitExit(0)
	return p
}

// Status runs 'mete status'. It reports false if that fails, as it does when no peer answers.
func (f *Fleet) Status() (view status.View, ok bool) {
	f.Helper()
	p := f.start("operator", []string{"status", "--json", "--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].key})
	<-p.exited
	f.Must(json.NewDecoder(strings.NewReader(p.Output())).Decode(&view))
	return view, p.status == 0
}

// Chunks returns so many chunks of random bytes, which the seed determines.
func Chunks(count int, seed string) []byte {
	data := make([]byte, count*ChunkSize)
	rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data)
	return data
}
