package nightly

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/state"
	"mete/internal/status"
)

const switchedEvent = `"event":"switched"`

// A keeper is a lone agent on a tree with the file "db", whose text names the release.
type keeper struct {
	*Fleet
	*Peer
	flags []string
}

func runKeeper(t *testing.T, flags []string, test func(keeper)) {
	Run(t, 1, func(f *Fleet) {
		k := keeper{f, f.Peers[0], append([]string{"--every", "1s", "--settle", "0s"}, flags...)}
		f.Vault.Put("db", []byte("A"))
		k.Agent(k.flags...).Await(switchedEvent)
		test(k)
	})
}

func (k keeper) link() string { return filepath.Join(k.Out, "current") }

func (k keeper) shown() string {
	text, _ := os.ReadFile(filepath.Join(k.link(), "db"))
	return string(text)
}

// release publishes each text in turn, under a new ETag, and waits for the switch.
func (k keeper) release(texts string) {
	k.Helper()
	for _, text := range texts {
		switches := k.Count(switchedEvent)
		k.Vault.Put("db", []byte{byte(text)})
		k.AwaitCount(switchedEvent, switches+1)
	}
}

// kept returns the folders of the versions, oldest first, and the release that each holds.
func (k keeper) kept() (folders []string, releases string) {
	folders, _ = filepath.Glob(filepath.Join(k.Out, "versions", "[0-9]*"))
	for _, folder := range folders {
		text, _ := os.ReadFile(filepath.Join(folder, "db"))
		releases += string(text)
	}
	return folders, releases
}

// turnTo points current at the oldest folder of a release, as an operator would.
func (k keeper) turnTo(release string) {
	folders, releases := k.kept()
	k.Must(os.Symlink(filepath.Join("versions", filepath.Base(folders[strings.Index(releases, release)])), k.link()+".new"))
	k.Must(os.Rename(k.link()+".new", k.link()))
}

func TestAnAgentKeepsTheReleasesThatWereLastInUse(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		history     func(keeper)
		want        string
		mostFolders int
	}{
		"new releases":                   {func(k keeper) { k.release("BCD") }, "CD", 2},
		"the same bytes under new ETags": {func(k keeper) { k.release("BBBBB") }, "AB", 3},
		"the same bytes between others":  {func(k keeper) { k.release("BACADAEA") }, "AE", 3},
		"a file that comes and goes": {func(k keeper) {
			for round := range 6 {
				k.Vault.Put("scratch", nil)
				k.AwaitCount(switchedEvent, 2*round+2)
				k.Must(os.Remove(filepath.Join(k.Dir, DataName, "scratch")))
				k.AwaitCount(switchedEvent, 2*round+3)
			}
		}, "A", 3},
		"a rollback by the operator": {func(k keeper) {
			k.release("B")
			k.turnTo("A")
			k.release("C")
		}, "AC", 2},
		"a stop just before a switch": {func(k keeper) {
			note := k.recordNote()
			before, _ := os.ReadFile(note)
			k.release("B")
			k.Stop()
			k.turnTo("A")
			k.Must(os.WriteFile(note, before, 0o600))
			folders, _ := k.kept()
			k.Must(os.Remove(state.Name("note-use").In(state.Dir(folders[1]))))
			k.Vault.Put("db", []byte("C"))
			k.Agent(k.flags...).Await(switchedEvent)
		}, "AC", 2},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, []string{"--keep", "2"}, func(k keeper) {
				c.history(k)
				folders, releases := k.kept()
				if _, err := os.Stat(state.Standby.In(state.Dir(folders[len(folders)-1]))); err == nil && c.want == "A" {
					releases = releases[:len(releases)-1] // the vault is back at a kept release, and its new job needs a standby
				}
				if distinct := slices.Compact(slices.Sorted(slices.Values([]byte(releases)))); string(distinct) != c.want || len(releases) > c.mostFolders {
					k.Errorf("its folders hold %s, and should hold %s in at most %d", releases, c.want, c.mostFolders)
				}
			})
		})
	}
}

func TestVersionsThatAnOldRecordLacksCountAsShown(t *testing.T) {
	runKeeper(t, []string{"--keep", "3"}, func(k keeper) {
		note := k.recordNote()
		old, err := os.ReadFile(note)
		k.Must(err)
		k.release("BC")
		k.Must(os.WriteFile(note, old, 0o600))
		k.release("D")
		if _, releases := k.kept(); releases != "BCD" {
			k.Errorf("it keeps %s", releases)
		}
	})
}

func TestARollbackStandsUntilTheNextRelease(t *testing.T) {
	t.Parallel()
	for name, newJob := range map[string]func(keeper){
		"a new roster": func(k keeper) { k.Mete("fleet", "rekey", "p0", "--dir", k.Dir) },
		"a new ETag":   func(k keeper) { k.Vault.Put("db", []byte("B")) },
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.release("B")
				k.turnTo("A")
				k.Await(turnedEvent)
				newJob(k)
				if k.AwaitCount(turnedEvent+"|"+switchedEvent, 4); k.shown() != "A" {
					k.Fatalf("the rollback was undone:\n%s", k.Process.Output())
				}
				if k.release("C"); k.shown() != "C" {
					k.Errorf("it shows %q after the next release", k.shown())
				}
			})
		})
	}
}

func TestAnAgentRefusesTheVersionsOfAnother(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.Stop()
		second := k.Clone("second")
		k.Must(os.Mkdir(second.Out, 0o755))
		k.Must(os.Symlink(filepath.Join(k.Out, "versions"), filepath.Join(second.Out, "versions")))
		second.Agent(k.flags...).AwaitExit(1)
		second.Await("holds the versions of the agent of")

		k.Must(os.Rename(k.Out, k.Out+"-moved"))
		k.Out += "-moved"
		k.Agent(k.flags...).Await(switchedEvent)
	})
}

func TestAnAgentPutsBackItsLinkWhileTheVaultIsDown(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		k.Stop()
		k.Vault.Refuse(http.StatusServiceUnavailable)
		k.Must(os.Remove(k.link()))
		if k.Agent(k.flags...); !Until(func() bool { return k.shown() == "B" }) {
			k.Errorf("it shows %q:\n%s", k.shown(), k.Process.Output())
		}
	})
}

func TestANewMarkerIsHeededAtOnceAfterManyThatChangedNothing(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const unchanged = "nothing has changed"
		p := f.Peers[0]
		f.Vault.Put("db", []byte("A"))
		f.Vault.Put("READY", nil)
		p.Agent("--every", "1s", "--marker", "READY", "--include", "db").Await(switchedEvent)
		for night := range 9 {
			looks := p.Count(unchanged)
			f.Vault.Put("READY", make([]byte, night+1))
			published := time.Now()
			if p.AwaitCount(unchanged, looks+1); time.Since(published) > 10*time.Second {
				f.Fatalf("marker %d waited for %v", night, time.Since(published))
			}
		}
		published := time.Now()
		f.Vault.Put("db", []byte("B"))
		f.Vault.Put("READY", nil)
		if p.AwaitCount(switchedEvent, 2); time.Since(published) > 10*time.Second {
			f.Errorf("it switched after %v", time.Since(published))
		}
	})
}

func closedHours() string {
	opens := time.Now().UTC().Add(12 * time.Hour)
	return opens.Format("15:04-") + opens.Add(time.Hour).Format("15:04")
}

func TestAnOrderReachesThoseThatWaitFromAnAgentThatHasTheRelease(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("db", Chunks(30, "a"))
		for _, some := range []Peers{f.Peers[:2], f.Peers[2:], f.Followers(1)} {
			some.Agent("--beta", "0.34", "--hours", closedHours())
			if !Until(func() bool { // and so the follower has introduced itself
				time.Sleep(time.Second)
				view, _ := f.Status()
				return view.States[status.Postponed] == len(some)
			}) {
				f.Fatal("status does not show them as postponed")
			}
			f.Mete("sync", "--fleet", filepath.Join(f.Dir, "fleet.json"), "--key", f.Peers[0].Key())
			some.AwaitCurrent()
		}
	})
}

func TestAReleaseThatChangesOnlyHashesWaitsForTheHours(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		publish := func(text string) []string {
			f.Vault.Put("db", []byte(text))
			return []string{"--ignore-etags", "--checksums", f.WriteFile("SHA256SUMS", fmt.Appendf(nil, "%x  db\n", sha256.Sum256([]byte(text))))}
		}
		p.Agent(publish("A")...).Await(switchedEvent)
		p.Stop()
		if p.Agent(append(publish("B"), "--hours", closedHours())...).Await("waits for --hours|" + switchedEvent); p.Count(switchedEvent) > 0 {
			f.Error("it synced outside its hours")
		}
	})
}

func TestAnAgentWithNoHookWarnsOfStrayFiles(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.again(func() { k.Must(os.WriteFile(filepath.Join(k.link(), "stray"), nil, 0o644)) })
		if k.Count("no part of the dataset") != 1 {
			k.Errorf("it said:\n%s", k.Process.Output())
		}
	})
}
