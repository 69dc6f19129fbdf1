package nightly

import (
	"fmt"
	"os"
	"strings"
	"testing"

	. "mete/internal/fleettest"
	"mete/internal/repo"
)

// These tests are of what nodes buy from a repository although they, or their peers, have it already.

// takeBill returns the chunks that have been read since the last bill, of the pointer and of all else.
func (r releaser) takeBill() (pointer, objects int) {
	bill := r.Vault.TakeBill()
	for name, chunks := range bill.ByFile {
		if strings.HasSuffix(name, repo.PointerName) {
			pointer += chunks
		}
	}
	return pointer, bill.Total - pointer
}

// overpaid returns an error if more chunks were read than needed.
func overpaid(read, needed int) error {
	if read > needed {
		return fmt.Errorf("the vault has served %d chunks, and %d would do", read, needed)
	}
	return nil
}

func TestNothingIsBoughtThatTheFleetHas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		peers int
		play  func(releaser) error
	}{
		"a member loses its disk during a roll-out": {2, func(r releaser) error {
			r.flags = append(r.flags, "--beta", "0")
			r.publish("A", "A")
			r.Peers.Agent(r.flags...)
			r.reach("A", r.Peers...)
			r.publish("B", "B", "--no-switch")
			r.point("B", "--to", "p0")
			r.expectKept(r.Peers[0], "A", "B")
			wiped := r.Peers[1]
			wiped.Stop()
			r.Must(os.RemoveAll(wiped.Out))
			r.takeBill()
			wiped.Agent(append(r.flags, thinLink...)...)
			r.reach("A", wiped)
			_, read := r.takeBill()
			return overpaid(read, releaseChunks/10)
		}},
		"unless loans trickle to a member with an overdraft": {2, func(r releaser) error {
			r.flags = append(r.flags, "--beta", "0")
			r.publish("A", "A")
			r.Peers.Agent(r.flags...)
			r.reach("A", r.Peers...)
			r.publish("B", "B", "--no-switch")
			r.point("B", "--to", "p0")
			r.expectKept(r.Peers[0], "A", "B")
			wiped := r.Peers[1]
			wiped.Stop()
			r.Peers[0].Stop()
			r.Peers[0].Agent(append(r.flags, "--upload-limit", "12kB")...)
			r.Must(os.RemoveAll(wiped.Out))
			r.takeBill()
			wiped.Agent(append(r.flags, "--overdraft", "all")...)
			r.reach("A", wiped)
			if _, read := r.takeBill(); read < releaseChunks/2 {
				return fmt.Errorf("the member has waited for loans, and read only %d chunks", read)
			}
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, c.peers, func(f *Fleet) {
				f.Must(c.play(releaser{f, []string{"--release", "current", "--every", "2s"}}))
			})
		})
	}
}
