package nightly

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// hold takes a shared flock on the version in use, as a job would.
func (k keeper) hold() (release func()) {
	folder, err := os.Open(k.link())
	k.Must(err)
	k.Must(syscall.Flock(int(folder.Fd()), syscall.LOCK_SH))
	return func() { k.Must(folder.Close()) }
}

func (k keeper) awaitKept(want string) {
	k.Helper()
	var releases string
	if !Until(func() bool { _, releases = k.kept(); return releases == want }) {
		k.Fatalf("it keeps %s, and should keep %s:\n%s", releases, want, k.Process.Output())
	}
}

func TestAHeldVersionIsPrunedOnlyOnceItIsLetGo(t *testing.T) {
	runKeeper(t, []string{"--keep", "1"}, func(k keeper) {
		release := k.hold()
		k.release("BCD")
		k.again(func() {})
		time.Sleep(time.Minute)
		k.awaitKept("AD")
		release()
		k.awaitKept("D")
	})
}

func TestAVersionIsKeptForItsAgeFromWhenCurrentLeftIt(t *testing.T) {
	runKeeper(t, []string{"--keep", "2,20m", "--every", "10s"}, func(k keeper) {
		time.Sleep(30 * time.Minute)
		k.release("B")
		time.Sleep(10 * time.Minute)
		k.release("CD")
		k.again(func() {})
		for _, want := range []string{"ABCD", "BCD", "CD", "CD"} {
			time.Sleep(5 * time.Minute)
			if _, releases := k.kept(); releases != want {
				k.Fatalf("it keeps %s, and should keep %s", releases, want)
			}
			time.Sleep(5 * time.Minute)
		}
	})
}

type historyLine struct {
	Time            time.Time
	Release, Digest string
	Reads           *int
	Pinned          bool
}

func (k keeper) history() (lines []historyLine) {
	text, err := os.ReadFile(filepath.Join(k.Out, "history.jsonl"))
	k.Must(err)
	for line := range strings.Lines(string(text)) {
		lines = append(lines, historyLine{})
		k.Must(json.Unmarshal([]byte(line), &lines[len(lines)-1]))
	}
	return lines
}

func TestTheHistoryHasALineForEachMoveAndOutlastsPruning(t *testing.T) {
	runKeeper(t, []string{"--keep", "2"}, func(k keeper) {
		k.release("B")
		k.again(func() {})
		k.again(func() { k.turnTo("A") })
		k.again(func() { k.Must(os.Remove(k.link())) })
		k.release("CD")
		lines := k.history()
		want := []struct {
			serial string
			reads  int
			pinned bool
		}{{"0001", 1, false}, {"0002", 1, false}, {"0001", 0, true}, {"0002", 0, false}, {"0003", 1, false}, {"0004", 1, false}}
		if len(lines) != len(want) {
			k.Fatalf("the history is %+v", lines)
		}
		for i, l := range lines {
			if w := want[i]; !strings.HasPrefix(l.Release, w.serial) || *l.Reads != w.reads || l.Pinned != w.pinned || !strings.HasPrefix(l.Digest, "blake3:") || l.Time.IsZero() {
				k.Errorf("line %d is %+v with %d reads, and should be %+v", i, l, *l.Reads, w)
			}
		}
	})
}

func TestAgentsReturnAtOnceToAKeptReleaseThatTheVaultNoLongerServes(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		p := startBySeal(f, "file")
		good, err := os.ReadFile(p.seal)
		f.Must(err)
		p.prepare(20)
		p.upload(0)
		p.publishSeal()
		p.expectTaken(10*time.Second, 1.3)
		f.WriteFile("release.seal", good)
		time.Sleep(20 * time.Second)
		if p.expectShown(p.sums[0]); f.Vault.TakeBill().Total > 0 {
			f.Error("the rollback read from the vault")
		}
	})
}
