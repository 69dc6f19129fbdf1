package replica

import (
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
