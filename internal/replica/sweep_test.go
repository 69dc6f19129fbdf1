package replica

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// dying ends its goroutine just after the older copy has left the output.
type dying struct{ disk.FS }

func (d dying) Move(from, to string) error {
	err := d.FS.Move(from, to)
	if err == nil && filepath.Base(to) == "replaced" {
		runtime.Goexit()
	}
	return err
}

func TestACopyThatIsMovedAfterAKilledSweepIsNotSetAside(t *testing.T) {
	t.Parallel()
	out, j := save(t, newJob(t, nil), 21, true), newJob(t, versioned(2))
	inherit(t, out, j)
	work(t, out, j, func(d *depot.Depot) { write(t, d, j, 0, 21) })
	past, err := store.ReadPast(nil, out)
	check(t, err)
	st, _, err := store.Open(store.Options{FS: dying{disk.OS}, Out: out, Job: j.ID, Layout: j.Layout, Meta: past.Meta})
	check(t, err)
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		t.Errorf("Publish ran to its end: %v", st.Publish())
	}()
	<-killed
	st.Close()

	moved := filepath.Join(t.TempDir(), "disk")
	check(t, os.CopyFS(moved, os.DirFS(filepath.Dir(out))))
	inherit(t, filepath.Join(moved, "out"), j)
	if aside, _ := filepath.Glob(moved + "/*set-aside*"); aside != nil {
		t.Errorf("mete's own older copy was set aside as %v", aside)
	}

	edited := filepath.Join(t.TempDir(), "disk")
	check(t, os.CopyFS(edited, os.DirFS(filepath.Dir(out))))
	rot(t, filepath.Join(state.Dir(edited+"/out"), "replaced/a"), 5)
	inherit(t, filepath.Join(edited, "out"), j)
	if aside, _ := filepath.Glob(edited + "/*set-aside*/*"); len(aside) != 1 || filepath.Base(aside[0]) != "a" {
		t.Errorf("one file was edited, and %v were set aside", aside)
	}
}

// A mortal ends its goroutine after so many changes to names.
type mortal struct {
	disk.FS
	left     *int
	exchange bool // the disk can
}

func (m mortal) after(err error) error {
	if *m.left--; *m.left == 0 {
		runtime.Goexit()
	}
	return err
}

func (m mortal) Move(from, to string) error   { return m.after(m.FS.Move(from, to)) }
func (m mortal) Rename(from, to string) error { return m.after(m.FS.Rename(from, to)) }
func (m mortal) Remove(name string) error     { return m.after(m.FS.Remove(name)) }

func (m mortal) Exchange(a, b string) error {
	if !m.exchange {
		return errors.ErrUnsupported
	}
	return m.after(m.FS.Exchange(a, b))
}

func TestARerunAfterAKillAtAnyStepOfPublishingKeepsAUsersEdit(t *testing.T) {
	t.Parallel()
	const edit = "the user's work"
	for _, exchange := range []bool{true, false} {
		for steps, ended := 1, false; !ended; steps++ {
			out, j := save(t, newJob(t, nil), 21, true), newJob(t, versioned(2))
			check(t, os.WriteFile(filepath.Join(out, "a"), []byte(edit), 0o644))
			inherit(t, out, j)
			work(t, out, j, func(d *depot.Depot) { write(t, d, j, 0, 21) })
			past, err := store.ReadPast(nil, out)
			check(t, err)
			left := -1
			st, _, err := store.Open(store.Options{FS: mortal{disk.OS, &left, exchange}, Out: out, Job: j.ID, Layout: j.Layout, Meta: past.Meta})
			check(t, err)
			left = steps
			over := make(chan struct{})
			go func() {
				defer close(over)
				err, ended = st.Publish(), true
			}()
			<-over
			check(t, err)
			st.Close()

			if kept := inherit(t, out, j); kept != 2001 {
				t.Errorf("killed after %d steps, it has %d bytes left", steps, kept)
			}
			st, _, err = depot.OpenStore(out, j, depot.Policy{})
			check(t, err)
			check(t, errors.Join(st.Publish(), st.Close()))
			aside, _ := filepath.Glob(out + store.AsideInfix + "*/*")
			if text, _ := os.ReadFile(out + store.AsideInfix + "1/a"); string(text) != edit || len(aside) != 1 {
				t.Errorf("killed after %d steps (exchange: %v), it set aside %v, and not just the edit", steps, exchange, aside)
			}
		}
	}
}
