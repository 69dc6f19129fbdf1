package fleettest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"
)

// copyDamagedReads has one member of five read damaged bytes, and gives another a copy of its disk. It returns the true data.
func copyDamagedReads(f *Fleet) []byte {
	var damage Flipper
	damage.Set(func(_ string, from, _ int) (int, bool) { return from, true })
	data, first := Chunks(100, "a"), f.Peers[0]
	f.Vault.Put("", data)
	f.Vault.Intercept(damage.Serve)
	first.Get("--faults", "byzantine")
	first.Await(`"event":"saved"`)
	first.Stop()
	f.Vault.Intercept(nil)
	f.Must(os.CopyFS(state.Dir(f.Peers[1].Out), os.DirFS(state.Dir(first.Out))))
	return data
}

// startThoseTwoFirst runs that fleet, in which two votes are a quorum.
func startThoseTwoFirst(f *Fleet, flags ...string) {
	flags = append(flags, "--faults", "byzantine", "--linger", "1h")
	f.Peers[:2].Get(flags...)
	f.Peers[:2].Await(`"event":"waiting"`)
	f.Peers[2:].Get(flags...)
}

func TestACopiedDiskGivesNoReadASecondVote(t *testing.T) {
	for name, flags := range map[string][]string{"the same job": nil, "the next job": {"--seed", "another"}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				copyDamagedReads(f)
				startThoseTwoFirst(f, flags...)
				f.Peers.AwaitDone()
			})
		})
	}
}

// Earlier releases did not note whose disk it is.
func TestACopiedDiskThatNamesNobodyGivesNoReadASecondVote(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		data := copyDamagedReads(f)
		f.Must(state.Bytes(state.Reader).Remove(f.Peers[1].Out))
		startThoseTwoFirst(f, "--seed", "another")
		f.Must(endExact(f, "", data))
	})
}

// The second run of a new job takes the other member's reads from the archived one again.
func TestARestartGivesACopiedReadNoSecondVote(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		var damage Flipper
		damage.Set(func(_ string, from, _ int) (int, bool) { return from, true })
		data, first, twin := Chunks(100, "a"), f.Peers[0], f.Peers[1]
		f.Vault.Put("a", data)
		f.Vault.Put("b", Chunks(3, "b"))
		f.Vault.Intercept(damage.Serve)
		first.Get("--faults", "byzantine")
		first.Await(`"event":"saved"`)
		first.Stop()
		f.Vault.Intercept(nil)
		f.Must(os.CopyFS(state.Dir(twin.Out), os.DirFS(state.Dir(first.Out))))
		twin.Get("--faults", "byzantine", "--seed", "another", "--max-reads", "1")
		twin.Await(`"event":"start"`)
		twin.Stop()
		startThoseTwoFirst(f, "--seed", "another")
		f.Must(endExact(f, "a", data))
	})
}

// endExact says whether some member ends without these bytes in a file.
func endExact(f *Fleet, name string, data []byte) error {
	for _, p := range f.Peers {
		Until(func() bool { return p.Count(`"event":"(done|failed)"`) > 0 || p.Exited() })
		if copied, _ := os.ReadFile(filepath.Join(p.Out, name)); !bytes.Equal(copied, data) {
			return fmt.Errorf("%s ends without an exact copy, and has said done %d times", p.Name, p.Count(DoneEvent))
		}
	}
	return nil
}

// The note stands for a copy of the other member's whole disk.
func TestACopiedFinishedDiskBuysNoUnchangedFile(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		for n := range 600 {
			f.Vault.Put(fmt.Sprint("f", n), Chunks(1, fmt.Sprint(n))[:100])
		}
		f.Peers.Get(amongLiars...)
		f.Peers.AwaitExit(0)
		f.Must(state.Bytes(state.Reader).Write(f.Peers[1].Out, []byte(f.Peers[0].Name)))
		for n := 0; n < 600; n += 20 {
			f.Vault.Put(fmt.Sprint("f", n), Chunks(1, fmt.Sprint("new", n))[:100])
		}
		f.Vault.TakeBill()
		f.Peers.Get(amongLiars...)
		f.Peers.AwaitDone()
		if files := len(f.Vault.TakeBill().ByFile); files > 30 {
			f.Errorf("30 files have changed, and %d are read", files)
		}
	})
}

// A job under the crash rule notes no reader, and its own reads become votes in a stricter job.
func TestAFinishedCopyFromTheCrashRuleGivesNoReadASecondVote(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		var damage Flipper
		damage.Set(func(_ string, from, _ int) (int, bool) { return from, true })
		data, first, twin := Chunks(100, "a"), f.Peers[0], f.Peers[1]
		f.Vault.Put("", data)
		f.Vault.Intercept(damage.Serve)
		f.Peers.Get("--faults", "crash")
		f.Peers.AwaitExit(0)
		f.Vault.Intercept(nil)
		copied, err := os.ReadFile(first.Out)
		f.Must(err)
		for _, p := range f.Peers[1:] { // so that only one member has read anything
			f.Must(os.Remove(p.Out))
			f.Must(os.RemoveAll(state.Dir(p.Out)))
		}
		f.Must(os.WriteFile(twin.Out, copied, 0o644))
		f.Must(os.CopyFS(state.Dir(twin.Out), os.DirFS(state.Dir(first.Out))))
		startThoseTwoFirst(f)
		f.Must(endExact(f, "", data))
	})
}
