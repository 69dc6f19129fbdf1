package fleettest

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"mete/internal/knownbug"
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
		var broken error
		for _, p := range f.Peers {
			Until(func() bool { return p.Count(`"event":"(done|failed)"`) > 0 || p.Exited() })
			if copied, _ := os.ReadFile(p.Out); !bytes.Equal(copied, data) {
				broken = errors.New("a member ends without an exact copy")
				break
			}
		}
		knownbug.Expect(f.T, "nameless-disk-doubles-bad-read", broken)
	})
}
