package store_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// linkedVersions are an agent's versions, which each have the file "same".
type linkedVersions struct {
	*testing.T
	*store.Overrides
	top    string
	copies []string
	inUse  string
}

func newLinkedVersions(t *testing.T, rules string, count int) *linkedVersions {
	top, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	v := &linkedVersions{T: t, top: top}
	newestFirst := func() []string {
		copies := slices.Clone(v.copies)
		slices.Reverse(copies)
		return copies
	}
	v.Overrides = &store.Overrides{Out: top + "/all", Copies: newestFirst, InUse: func(out string) bool { return out == v.inUse }}
	must(t, os.Mkdir(state.Dir(v.Out), 0o700))
	v.add(false)
	v.use(0)
	v.rule(rules)
	for n := 1; n < count; n++ {
		v.add(true)
		v.use(n)
	}
	return v
}

// add publishes a version. It makes any link itself, since the store would clone the file on a disk that can.
func (v *linkedVersions) add(linked bool) {
	at := site{v.T, disk.OS, filepath.Join(v.top, fmt.Sprint(len(v.copies)))}
	j := newJob(at.out, dataset.File{Name: "same", Size: 9})
	s, _, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: v.inUse, Overrides: v.Overrides}})
	must(v.T, err)
	defer s.Close()
	at.write(s, j, 0)
	at.sync(s)
	if staged := state.StagePath(at.out) + "/same"; linked {
		must(v.T, os.Remove(staged))
		must(v.T, os.Link(v.inUse+"/same", staged))
	}
	must(v.T, s.Publish())
	v.copies = append(v.copies, at.out)
}

func (v *linkedVersions) use(n int) {
	if v.inUse != "" {
		must(v.T, v.Notice(v.inUse, true, v.copies[n]))
		must(v.T, v.Admit(v.copies[n], v.inUse, false))
	}
	v.inUse = v.copies[n]
}

func (v *linkedVersions) rulesPath() string { return state.Overrides.In(state.Dir(v.Out)) }

func (v *linkedVersions) rule(text string) {
	must(v.T, os.WriteFile(v.rulesPath(), []byte(text+"\n"), 0o600))
	must(v.T, v.Watch(v.inUse, true))
}

func (v *linkedVersions) file(n int) disk.Info {
	info, err := disk.OS.Stat(v.copies[n] + "/same")
	must(v.T, err)
	return info
}

func TestQuickSwitchesInventNoOverride(t *testing.T) {
	t.Parallel()
	const wider = "** file-mode=644"
	v := newLinkedVersions(t, "** file-mode=640", 3)
	v.rule(wider)
	v.use(1)
	v.add(true)
	v.use(3)
	must(t, v.Watch(v.inUse, true))
	equal(t, "the mode in the oldest version", v.file(0).Perm, 0o440)
	v.copies[0] = v.top + "/pruned"
	v.use(1)
	text, err := os.ReadFile(v.rulesPath())
	must(t, err)
	equal(t, "the overrides", string(text), wider+"\n")
	equal(t, "the mode after the second rollback", v.file(1).Perm, 0o444)
}

func TestARuleClosesAFileThatWasOpenedThroughAPrunedVersion(t *testing.T) {
	t.Parallel()
	v := newLinkedVersions(t, "** file-mode=640", 3)
	v.rule("** file-mode=644")
	v.use(1)
	v.use(2)
	v.copies[1] = v.top + "/pruned"
	v.rule("** file-mode=640")
	equal(t, "the mode in the oldest version", v.file(0).Perm, 0o440)
}

func TestARuleCopiesAFileOnlyForTheSakeOfAUsersLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tree func(next string) string
		mode fs.FileMode // of the link afterwards
	}{
		"a job's stage": {state.StagePath, 0o400},
		"a spared job's stage": {func(next string) string {
			return state.StagePath(filepath.Join(state.Archive.In(state.Dir(next)), "1"))
		}, 0o400},
		"a backup": {func(next string) string { return next + ".backup" }, 0o440},
	} {
		t.Run(name, func(t *testing.T) {
			v := newLinkedVersions(t, "** file-mode=640", 2)
			v.copies = append(v.copies, v.top+"/next")
			tree := c.tree(v.copies[2])
			must(t, os.MkdirAll(tree, 0o700))
			must(t, os.Link(v.inUse+"/same", tree+"/same"))
			v.rule("** file-mode=600")
			link, err := disk.OS.Stat(tree + "/same")
			must(t, err)
			equal(t, "the link's mode", link.Perm, c.mode)
			equal(t, "the versions' modes", v.file(0).Perm|v.file(1).Perm, 0o400)
		})
	}
}

func TestAnEditOfAnACLRuleBetweenTwoRollbacksInventsNoOverride(t *testing.T) {
	t.Parallel()
	rule := func(user int) string {
		return fmt.Sprintf("** file-mode=640 file-acl=u:%d:r--,g::---", os.Geteuid()+user)
	}
	for name, c := range map[string]struct {
		between func(*linkedVersions)
		closed  bool
	}{
		"nothing else happens":                                   {func(*linkedVersions) {}, false},
		"a third version is in use for a moment":                 {func(v *linkedVersions) { v.use(3) }, false},
		"the operator closes the file too":                       {func(v *linkedVersions) { must(v.T, os.Chmod(v.copies[1]+"/same", 0o400)) }, true},
		"the operator closes it while a third version is in use": {func(v *linkedVersions) { v.use(3); must(v.T, os.Chmod(v.copies[1]+"/same", 0o400)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			v := newLinkedVersions(t, "", 4)
			v.rule(rule(1))
			if got, _ := disk.OS.Access(v.inUse + "/same"); got.ACL == "" {
				t.Skip("this disk has no access lists")
			}
			v.rule(rule(2))
			v.use(2)
			must(t, os.WriteFile(v.rulesPath(), []byte(rule(1)+"\n"), 0o600))
			c.between(v)
			v.use(1)
			text, err := os.ReadFile(v.rulesPath())
			if must(t, err); (string(text) != rule(1)+"\n") != c.closed || (v.file(1).Perm == 0o400) != c.closed {
				t.Errorf("the file has mode %v, and the overrides are %q", v.file(1).Perm, text)
			}
		})
	}
}
