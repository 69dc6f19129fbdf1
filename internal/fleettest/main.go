package fleettest

import (
	"flag"
	"net/http"
	"os"
	"runtime/debug"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/source/sourcetest"
	"mete/internal/testsize"
)

// Main is the TestMain of a package of fleet tests. It makes the vault's machine the only S3 that there is.
func Main(m *testing.M) {
	sourcetest.ShutOutClouds()
	os.Setenv("AWS_ENDPOINT_URL", "http://"+VaultHost)
	// An agent builds no twin on a disk that is nearly full, and what a test shows must not depend on that.
	disk.LargestSize = disk.Space{Bytes: 4 << 30, Inodes: 100_000}
	if !testsize.Race {
		debug.SetGCPercent(400) // the heap is small, and collecting it took an eighth of the time
	}
	// On a disk the fleets spend most of their time on syncs and on making files. With -tags full they always run there.
	if flag.Parse(); testsize.Quick() && os.Getenv("TMPDIR") == "" && suitsFleets(memory) {
		os.Setenv("TMPDIR", memory)
	}
	m.Run()
}

// memory is a folder that is on no disk.
const memory = "/dev/shm"

// suitsFleets reports whether a folder has room for the fleets' files, and lets them run their hooks.
func suitsFleets(folder string) bool {
	const room, writable, noExec = 2 << 30, 2, 8
	var volume syscall.Statfs_t
	return syscall.Statfs(folder, &volume) == nil && syscall.Access(folder, writable) == nil &&
		volume.Flags&noExec == 0 && volume.Bavail*uint64(volume.Bsize) >= room
}

// These give the tests of other packages what this one's reach directly.

// Password is that of every account in the vault.
const Password = password

// Start runs any command line on a machine.
func (f *Fleet) Start(machine string, args []string) *Process { return f.start(machine, args) }

// Interrupt acts as SIGTERM does, and does not wait for the exit.
func (p *Process) Interrupt() { p.stop() }

// Fatalf fails the test, and shows the process's output.
func (p *Process) Fatalf(format string, args ...any) {
	p.fleet.Helper()
	p.fatalf(format, args...)
}

// Fleet returns the fleet that the peer belongs to.
func (p *Peer) Fleet() *Fleet { return p.fleet }

// Key returns the path of the peer's key, if it is on the roster.
func (p *Peer) Key() string { return p.key }

// Proof returns the flags that admit a peer which is not on the roster.
func (p *Peer) Proof() []string { return p.proof }

// Wait returns the process's status once it has exited, however long that takes.
func (p *Process) Wait() int {
	<-p.exited
	return p.status
}

// Answer has the vault answer a request directly, with no interception.
func (v *Vault) Answer(w http.ResponseWriter, r *http.Request) { v.inner.ServeHTTP(w, r) }
