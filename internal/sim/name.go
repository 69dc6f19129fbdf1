package sim

import (
	"crypto/sha256"
	"fmt"
	"math"

	"mete/internal/dataset"
	"mete/internal/job"
)

// nightName stands in for a job's ID, from which the reader orders are drawn. The
// real one changes with every version of the protocol, and each seed that a test has
// pinned would then be another night, most likely a harmless one. So never change this.
func nightName(j *job.Job) dataset.Hash {
	h, salt := sha256.New(), "mete/1"
	if j.Rule == job.Crash {
		salt = "mete/2"
	}
	fmt.Fprintf(h, "%s %x %d %d %d %s %t %d %d %x %q %x\n", salt, j.Roster, j.Peers, j.ChunkSize, j.PieceChunks,
		j.Rule, j.Declaration.Byzantine, j.Faulty, j.Liars, math.Float64bits(j.Declaration.Risk), j.Seed, j.SealPages)
	for f := range j.Files.Values() {
		fmt.Fprintf(h, "%x %d %x %q %q %t\n", f.Name, f.Size, f.Version, f.Checksum.Algorithm(), f.Checksum.Sum(), f.Seal)
	}
	return dataset.Hash(h.Sum(nil))
}
