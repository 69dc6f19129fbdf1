package resolve

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"mete/internal/dataset"
	"mete/internal/job"
)

// ErrNeedsFaults refuses a fleet that would take any peer's word without the operator having said so. It is a mistake in the flags.
var ErrNeedsFaults = errors.New("say what peers may do")

// CheckFaults returns ErrNeedsFaults, with both choices and their costs, if only the peers' honesty would keep some file of the copy right.
func CheckFaults(l Listing, t Terms, peers int) error {
	i := l.Files.IndexFunc(func(f dataset.File) bool { return f.Size > 0 && (!f.Checksum.Trusted() || f.Checksum.Presumed()) })
	if !t.FaultsUnsaid || peers < 2 || i < 0 || t.Rule == job.Direct || l.Seal != nil && t.usesSeal() {
		return nil
	}
	d := t.Declaration
	d.Byzantine, d.Liars = true, d.Beta
	rule, _, _ := job.Choose(d, l.Files, false, "") // which fails only for a pinned rule
	j, err := job.Guarded(job.Spec{Peers: peers, Files: l.Files, ChunkSize: t.ChunkSize, Rule: rule, Declaration: d, TrustOrders: true})
	if err != nil {
		return err
	}
	var read uint64
	readers := peers
	if j.Rule != job.Direct {
		readers = j.QuorumTable().Quiet()
	}
	for n, f := range j.Files.All() {
		if j.Rule == job.Direct || j.ByQuorum(n) {
			read += uint64(f.Size) * uint64(readers)
		} else {
			read += uint64(f.Size)
		}
	}
	whole := uint64(j.Layout.Bytes())
	return fmt.Errorf("%s has no hash or seal, so %w. With --faults crash the fleet reads about one copy from the vault (%s), and one lying peer can forge every copy. "+
		"With --faults byzantine it withstands %.3g%% of the peers lying, and reads about %.0f copies (%s). "+
		"Or give --seal or --checksums, which need neither; 'mete plan' shows every price",
		cmp.Or(l.Files.At(i).Name, "the file"), ErrNeedsFaults, humanize.Bytes(whole), 100*d.Beta, float64(read)/float64(whole), humanize.Bytes(read))
}
