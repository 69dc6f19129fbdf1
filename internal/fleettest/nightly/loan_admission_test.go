package nightly

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	. "mete/internal/fleettest"
	"mete/internal/testsize"
)

// These tests are of nodes that must not get a loan. Each can read the seal, and so can name what it wants.

// copyRoster returns the flags of a node that keeps the roster as it is now.
func copyRoster(f *Fleet, name string) []string {
	roster, err := os.ReadFile(fleet.RosterPath(f.Dir))
	f.Must(err)
	return []string{"--fleet", f.WriteFile(name, roster)}
}

// bytesFromPeers stops a get, and returns what other nodes have sent it.
func bytesFromPeers(p *Peer) (moved int64) {
	p.Stop()
	for _, cost := range p.Events(event.Cost) {
		moved += cost.MovedBytes
	}
	return moved
}

func TestANodeThatIsShutOutBorrowsNoMore(t *testing.T) {
	t.Parallel()
	const rate = 4000 // bytes a second
	for _, release := range []string{"A", "B"} {
		for _, inMidLoan := range []bool{false, true} {
			t.Run(fmt.Sprint(release, inMidLoan), func(t *testing.T) {
				testsize.Sample(t, 4)
				runReleases(t, 2, []string{"--upload-limit", fmt.Sprint(rate)}, func(r releaser) {
					follower := r.Followers(1)[0]
					flags := slices.Concat(copyRoster(r.Fleet, "old.json"), []string{"--release", release, "--include", "/large"})
					r.publish("B", "B")
					r.reach("B", r.Peers...)
					var allowed int64
					if inMidLoan {
						follower.Get(flags...).Await(`"event":"saved"`)
						allowed = int64(len(r.Peers)) * rate * int64(2*fleet.RefreshEvery/time.Second+10)
					}
					r.Edit("trust", append([]string{"--remove"}, follower.Proof()[:2]...)...)
					if time.Sleep(2 * fleet.RefreshEvery); !inMidLoan {
						follower.Get(flags...)
					}
					time.Sleep(time.Minute)
					if moved := bytesFromPeers(follower); moved > allowed || inMidLoan && moved == 0 || follower.Count(DoneEvent) > 0 {
						follower.Fatalf("has been sent %d bytes", moved)
					}
				})
			})
		}
	}
}

// The datasets share a port and their members, and only the roster of one admits the follower.
func TestAFollowerOfOneDatasetBorrowsNothingOfAnother(t *testing.T) {
	t.Parallel()
	for _, named := range []string{"", "open", "closed"} {
		t.Run(named, func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				closed := copyRoster(f, "closed.json")[1]
				follower := f.Followers(1)[0]
				for _, name := range []string{"open", "closed"} {
					f.WriteFile("src/large", Chunks(releaseChunks, name))
					f.WriteFile("src/db", []byte(name))
					f.Mete("publish", filepath.Join(f.Dir, "src"), filepath.Join(f.Dir, DataName, name), "--as", "A", "--chunk-size", fmt.Sprint(ChunkSize))
				}
				for _, p := range f.Peers {
					startDatasets(p, map[string]string{"open": `release = "current"`, "closed": fmt.Sprintf("release = \"current\"\nfleet = %q", closed)})
				}
				f.Peers.Await(`"event":"switched","dataset":"open"`)
				f.Peers.Await(`"event":"switched","dataset":"closed"`)
				flags := []string{"--release", "A", "--include", "/large"}
				follower.Start("get", follower.URL()+"open/", flags...).AwaitExit(0)
				if follower.Out += "-closed"; named != "" {
					flags = append(flags, "--dataset", named)
				}
				follower.Start("get", follower.URL()+"closed/", flags...)
				time.Sleep(30 * time.Second)
				if moved := bytesFromPeers(follower); moved > 0 || follower.Count(DoneEvent) > 0 {
					follower.Fatalf("has been sent %d bytes", moved)
				}
			})
		})
	}
}

func TestUnderTheDirectRuleANodeBorrowsNothing(t *testing.T) {
	runReleases(t, 2, nil, func(r releaser) {
		p := r.Peers[1]
		p.Stop()
		p.Out += "-direct"
		r.Vault.TakeBill()
		p.Get("--release", "A", "--include", "/large", "--faults", "byzantine", "--beta", "0.5").AwaitExit(0)
		if reads, moved := r.Vault.TakeBill().ByReader[p.Name], bytesFromPeers(p); reads < releaseChunks || moved > 0 {
			p.Fatalf("has read %d chunks, and been sent %d bytes", reads, moved)
		}
	})
}

// A running job lends from its copy without hashing it again, so an edit makes a liar of it.
func TestABorrowerTakesNoEditedByteOfARunningJob(t *testing.T) {
	runReleases(t, 3, nil, func(r releaser) {
		follower := r.Followers(1)[0]
		for _, p := range r.Peers[:2] {
			r.Must(os.WriteFile(filepath.Join(p.Out, "current/large"), Chunks(releaseChunks, "edited"), 0o644))
		}
		follower.Get("--release", "A", "--include", "/large").AwaitExit(0)
		r.expectPart(follower.Out, "large")
	})
}
