package fleettest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/disk"
)

func (k keeper) accessOf(name string) disk.Access {
	top, err := filepath.EvalSymlinks(k.link())
	k.Must(err)
	a, err := disk.OS.Access(filepath.Join(top, name))
	k.Must(err)
	return a
}

// again makes a change while the agent is stopped, and waits until that has judged the release.
func (k keeper) again(change func()) {
	k.Stop()
	change()
	k.Agent(k.flags...).Await(turnedEvent + "|" + switchedEvent)
}

func (k keeper) put(name, text string, mode fs.FileMode) {
	k.Vault.Put(name, []byte(text))
	k.Must(os.Chmod(filepath.Join(k.Dir, DataName, name), mode))
}

func TestARollbackKeepsTheOperatorsClosingsAndNotTheSources(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		good, bad fs.FileMode // the file's mode in each release, or 0 if that lacks it
		chmod     bool
	}{
		"the operator closed it":                     {0o644, 0o644, true},
		"and the good release's source had too":      {0o600, 0o644, true},
		"and only the bad release has it":            {0, 0o644, true},
		"only the bad release has it, and closes it": {0, 0o600, false},
		"only the good release closes it":            {0o600, 0o644, false},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				open := k.modeOf("db") & 0o044
				publish := func(release string, mode fs.FileMode) {
					k.again(func() {
						if k.put("db", release, 0o644); mode != 0 {
							k.put("f", release, mode)
						}
					})
				}
				publish("B", c.good)
				if publish("C", c.bad); c.chmod {
					k.Must(os.Chmod(filepath.Join(k.link(), "f"), 0o600))
					open = 0
				}
				if k.again(func() { k.turnTo("B") }); c.good != 0 && k.modeOf("f")&0o044 != open&c.good {
					k.Errorf("during the rollback it has mode %v", k.modeOf("f"))
				}
				if publish("D", 0o644); k.modeOf("f")&0o044 != open {
					k.Errorf("in the next release it has mode %v", k.modeOf("f"))
				}
			})
		})
	}
}

func TestAnOldLinkThatIsMovedIntoPlaceIsARollback(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.Must(exec.Command("cp", "-a", k.link(), k.link()+".good").Run())
		k.awaitDiskTick()
		k.release("B")
		if k.again(func() { k.Must(os.Rename(k.link()+".good", k.link())) }); k.shown() != "A" {
			k.Error("the rollback was undone")
		}
	})
}

// awaitDiskTick returns once whatever is changed gets a later change time than all before.
func (k keeper) awaitDiskTick() {
	now := func() time.Time {
		info, err := os.Stat(k.WriteFile("tick", []byte("now")))
		k.Must(err)
		return info.ModTime()
	}
	for first := now(); now().Equal(first); {
	}
}
