package replica

import (
	"fmt"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestAnOwnReadOutlastsTheHashThatTiedItsFile(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]func(*job.Spec){"crash": byCrashRule, "direct": byDirectRule} {
		t.Run(name, func(t *testing.T) {
			policy := depot.Policy{Host: "vault"}
			out, summed := t.TempDir()+"/out", newJob(t, func(s *job.Spec) { oneFile(s); byHashes(s) })
			run := func(name string, hashed bool, reads ...int) {
				j := newJob(t, func(s *job.Spec) {
					oneFile(s)
					rule(s)
					if s.Files.Slice()[0].Name, s.Files.Slice()[0].Object = name, "/"+name; hashed {
						s.Files.Slice()[0].Checksum = summed.Files.At(0).Checksum
					}
				})
				_, err := takeUp(t.Context(), out, j, policy, nil)
				check(t, err)
				for _, piece := range reads {
					work(t, out, j, func(d *depot.Depot) { (&chain{T: t}).read(d, j, piece) })
				}
			}
			run("a", true, 0)
			run("A", true, 9)
			if run("A", true); !open(t, out).hasSettled(0) {
				t.Fatal("the hash has tied nothing")
			}
			if run("A", false); open(t, out).hasSettled(0) {
				t.Error("another file's piece is settled, and no hash will judge it")
			} else if !open(t, out).hasSettled(9) {
				t.Error("a piece that this peer read and saved must be bought again")
			}
		})
	}
}

// A list may be stale. So where only its hash lets a job keep some bytes, the job's peers must hear of it, and no fact may give those bytes the vault's present version.
func TestAListTiesNoBytesToAnotherTimeOrHost(t *testing.T) {
	t.Parallel()
	type version struct {
		host    string
		written uint32
	}
	for name, c := range map[string]struct {
		was, is      version
		mirror, ties bool
	}{
		"the same version":        {was: version{"a", 100}, is: version{"a", 100}, ties: true},
		"another time":            {was: version{"a", 100}, is: version{"a", 200}},
		"a time that has moved":   {was: version{"a", 100}, is: version{"a", 1}},
		"and may have moved anew": {was: version{"a", 1}, is: version{"a", 1}},
		"another host":            {was: version{"a", 0}, is: version{"b", 0}},
		"a declared mirror":       {was: version{"a", 0}, is: version{"b", 0}, mirror: true, ties: true},
	} {
		for _, finished := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", finished: ", finished), func(t *testing.T) {
				jobAt := func(v version, listed bool, seed string) *job.Job {
					return newJob(t, func(s *job.Spec) {
						if oneFile(s); listed {
							byHashes(s)
						}
						byCrashRule(s)
						f := &s.Files.Slice()[0]
						s.Seed, f.Written, f.Timed = s.Seed+seed, v.written, !listed && v.written != 0
					})
				}
				first, policy := jobAt(c.was, true, ""), depot.Policy{Host: c.is.host, Mirror: c.mirror}
				saved, seed := 3, ""
				if finished {
					saved = first.Layout.Pieces()
				}
				if c.was == c.is { // or else the run would resume, with the marks that it has
					seed = "next"
				}
				out, second := saveUnder(t, first, depot.Policy{Host: c.was.host}, saved, true), jobAt(c.is, true, seed)
				imported, err := takeUp(t.Context(), out, second, policy, nil)
				check(t, err)
				workUnder(t, out, imported.StoredAs, policy, func(d *depot.Depot) {
					if marked := d.Marks().Guessed.Has(second.Files.At(0).Name); marked == c.ties {
						t.Errorf("peers are told that only the hash names the bytes: %t", marked)
					}
					if write(t, d, second, saved, second.Layout.Pieces()); !finished {
						publish(t, d, second)
					}
				})
				now := c.is
				if now.written == 1 {
					now.written = 200
				}
				_, err = takeUp(t.Context(), out, jobAt(now, false, ""), policy, nil)
				if kept := err == nil && open(t, out).hasSettled(0); kept != c.ties {
					t.Errorf("a run with no list keeps the bytes: %t (%v)", kept, err)
				}
			})
		}
	}
}
