package fleettest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
)

const (
	seedLife     = 240 * time.Hour
	pastSeedLife = 300 * time.Hour
)

// smallQuorums makes the quorum of a one-piece file, among five peers, smaller than their two liars. Large fleets have that at any risk.
func smallQuorums(seedDrawn time.Time) []string {
	return []string{"--faults=byzantine", "--beta=0.4", "--risk=0.5", "--patience=1s", "--seed-life", seedLife.String(), "--seed", job.NewSeed(seedDrawn)}
}

func setVaultClock(f *Fleet, ahead time.Duration) {
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		w.Header().Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
		vault.ServeHTTP(w, r)
	})
}

// stalls reports whether a peer comes to wait for the others' copies, and not to done.
func stalls(p *Peer) bool {
	const stalled = "waits for 3 peers"
	p.Await(DoneEvent + "|" + stalled)
	return p.Count(stalled) > 0
}

// As under deploy/stage.sbatch, which draws a seed for every job.
func TestANewSeedAloneLeavesACopyWhereItIs(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("ref.fa", Chunks(50, "ref"))
		f.Peers.Get("--seed", job.NewSeed(time.Now()))
		f.Peers.AwaitExit(0)
		f.Peers.AwaitDone()
		out := f.Peers[0].Out
		inUse, err := os.Stat(out)
		f.Must(err)
		f.Must(os.WriteFile(filepath.Join(out, "ref.fa.fai"), []byte("an index"), 0o644))
		f.Vault.TakeBill()

		seed := job.NewSeed(time.Now())
		for _, peers := range []Peers{f.Peers, f.Peers[:1]} { // the last is run again when the rest have left
			peers.Get("--seed", seed)
			peers.AwaitExit(0)
		}
		if bill := f.Vault.TakeBill(); bill.Total > 0 {
			f.Errorf("under a new seed the fleet read %v", bill.ByFile)
		}
		now, _ := os.Stat(out)
		if _, err := os.Stat(filepath.Join(out, "ref.fa.fai")); err != nil || !os.SameFile(now, inUse) {
			f.Errorf("the copy was replaced (%v)", err)
		}
	})
}

// drawByVault returns smallQuorums with a seed that the vault has dated.
func drawByVault(f *Fleet) []string {
	draw := f.Mete("fleet", "seed", f.Vault.URL("operator"))
	draw.AwaitExit(0)
	flags := smallQuorums(time.Now())
	flags[len(flags)-1] = strings.TrimSpace(draw.Output())
	return flags
}

// To the peers, a vault whose clock is slow looks just as their own fast clocks would.
func TestAFastClockHoldsUpNoNightWithANewSeed(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"the vault's": pastSeedLife, "the peers'": -pastSeedLife} {
		t.Run(name, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				f.Vault.Put("a", Chunks(1, "a"))
				setVaultClock(f, ahead)
				if f.Peers.Get(drawByVault(f)...); stalls(f.Peers[0]) {
					f.Fatal("each peer takes the seed for old, and waits for the others' copies")
				}
				f.Peers.AwaitDone()
			})
		})
	}
}

func TestASeedThatTheVaultHasDatedGrowsOld(t *testing.T) {
	for name, later := range map[string]func(*Fleet){
		"by the vault's clock": func(f *Fleet) { setVaultClock(f, 0) },
		"behind a cache that repeats the Date": func(f *Fleet) {
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				w.Header().Set("Date", time.Now().Add(-pastSeedLife).UTC().Format(http.TimeFormat))
				w.Header().Set("Age", fmt.Sprint(int(pastSeedLife.Seconds())))
				vault.ServeHTTP(w, r)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				f.Vault.Put("a", Chunks(1, "a"))
				setVaultClock(f, -pastSeedLife)
				flags := drawByVault(f)
				later(f)
				if f.Peers.Get(append(flags, "--trust-cache")...); !stalls(f.Peers[0]) {
					f.Error("the seed is taken for fresh")
				}
			})
		})
	}
}

// The peers see just what they would if the seed were old and their own clocks slow.
func TestAFastClockHoldsUpNoNightWithASeedThatTheVaultHasNotDated(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		setVaultClock(f, pastSeedLife)
		f.Peers.Get(smallQuorums(time.Now())...)
		var broken error
		if stalls(f.Peers[0]) {
			broken = errors.New("each peer takes the seed for old, and waits for the others' copies")
		}
		knownbug.Expect(f.T, "fast-clock-ages-local-seed", broken)
	})
}

// To each of them, liars might have had all that time to take their places.
func TestAFleetThatStartsLateFinishes(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		f.Peers.Get(smallQuorums(time.Now().Add(-pastSeedLife))...)
		var broken error
		if stalls(f.Peers[0]) {
			broken = errors.New("each peer waits for the others' copies")
		}
		knownbug.Expect(f.T, "vault-outage-ages-seed", broken)
	})
}

// The vault answers nothing until the seed is old.
func TestAnOutageBeforeTheFirstListingDoesNotAgeTheSeed(t *testing.T) {
	t.Parallel()
	for command, flags := range map[string][]string{"get": nil, "agent": {"--every=1s", "--settle=0s"}} {
		t.Run(command, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				f.Vault.Put("a", Chunks(1, "a"))
				f.Vault.Refuse(http.StatusServiceUnavailable)
				p, drawn := f.Peers[0], time.Now()
				p.Start(command, p.URL(), append(smallQuorums(drawn), flags...)...).Await("the vault did not answer")
				// By the vault's clock the seed grows old three seconds from now. Each clock drops up to one.
				ahead := time.Until(drawn.Add(seedLife)) - 3*time.Second
				time.Sleep(6 * time.Second)
				setVaultClock(f, ahead)
				if p.Await(`"event":"start"`); p.Count("the seed was not within --seed-life") > 0 {
					f.Error("the seed was fresh when the peer began, but is taken for old")
				} else if p.Count("began while its seed was fresh") == 0 {
					f.Error("it does not warn that the seed has grown old since")
				}
			})
		})
	}
}
