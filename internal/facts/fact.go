// Package facts records why saved bytes are right, and judges that evidence for any job.
//
// A Fact says that a range of one version of one file has a certain hash, and gives the evidence. It names no
// piece and no place on the disk, so it stays true whichever jobs follow, and wherever the bytes are linked
// or copied. Bytes that no fact names are never trusted. A Retraction takes facts back.
//
//	fact.go     the types
//	judge.go    the only rules of trust between jobs; relate.go says which facts bear on a file
//	log.go      the log beside each output, which outlives its jobs
//	codec.go    the format of that log
//	index.go    the facts of a million files, looked up by file
//	compact.go  which facts a finished copy keeps
package facts

import (
	"encoding/binary"
	"fmt"

	"mete/internal/dataset"
	"mete/internal/job"
)

// A Fact says that a range of a version of a file has certain bytes.
type Fact struct {
	// File is as Key returns it. Its Name says what the file was called, which helps to find the bytes.
	File     *dataset.File
	Off, Len int64
	Hasher   job.Hasher
	Hash     dataset.Hash
	Why      *Evidence
}

// End is the offset after the fact's last byte.
func (f Fact) End() int64 { return f.Off + f.Len }

// Names reports whether data, which has the length of the fact's range, is the bytes that the fact names.
func (f Fact) Names(data []byte) bool {
	return f.Hash != dataset.Hash{} && f.Hasher.Sum(f.File.Size, f.Off, data) == f.Hash
}

// Key returns as much of a listing's entry as says which bytes the file has.
func Key(f dataset.File) *dataset.File {
	return &dataset.File{Name: f.Name, Size: f.Size, Object: f.Object, Version: f.Version, Checksum: f.Checksum,
		ModTime: f.ModTime, Written: f.Written, Timed: f.Timed, Dated: f.Dated}
}

// A Kind is a kind of evidence. The numbers are stored, so they never change. A kind that this build does not know proves nothing.
type Kind uint8

// The kinds of evidence.
const (
	Read      Kind = iota + 1 // Reader had the bytes from the vault
	Told                      // a job that takes any one member's word settled the bytes
	Voted                     // a quorum settled the bytes
	Unopposed                 // Reader had the bytes from the vault, and the operator let that stand without a quorum
	Sealed                    // a seal that lists the file has the bytes' hash
	Summed                    // the whole file matched its Checksum while it had these bytes
)

// Evidence says why a fact is believed. Many facts share one, so it is never changed.
type Evidence struct {
	Kind Kind
	// At is the log's clock when the evidence was gained, and Job is the job that gained it. Both are only for retractions.
	At  int64
	Job ID
	// Seal names the seal that the job had, if any.
	Seal ID
	Origin
	// Reader is who made a Read. A read that names nobody is kept, but casts no vote.
	Reader Reader

	// Liars and Risk are as the job that Voted declared them. Risk is zero if no vote could have rested on the reader orders.
	Liars, Risk float64
	// OrdersKnown means that liars may have known the reader orders, and so have chosen their places in the quorum.
	OrdersKnown bool
	// ExactReads means that the job had --exact-reads. A read was then declared to be true, and convicts may have lowered a quorum.
	ExactReads bool
	// SeedUnproven means that the record of an earlier release cannot show whether the orders were known.
	SeedUnproven bool

	// Guarded means that the bytes may have been read only once, because a checksum or a seal was going to check them.
	Guarded bool
	// Exposed means that some reader of the job distrusted its path from the vault.
	Exposed bool
	// Twice means that two reads agreed on the bytes.
	Twice bool
	// Partial means that a Read was a spot check, or ended before its piece was whole and checked.
	Partial bool
	// Unpinned means that a Read may have been of another version, so that it counts only beside a seal's or a hash's word.
	Unpinned bool
	// Guessed means that some peer may have taken the bytes from another file, only because that had the same checksum.
	Guessed bool
	// Mirrored means that only the file's hash names the bytes, and its version does not. They may come from a mirror
	// with other versions, or some peer may have taken them from another file or folder, because that had the hash.
	Mirrored bool
	// Forgeable means that the evidence was tied to the bytes by a hash that a liar can forge.
	Forgeable bool
	// Rostered means that only members of a roster can have been the source of the bytes, so no follower has forged them.
	Rostered bool
	// Final means that a job has finished with these bytes. No later failure of a checksum or a seal speaks against them.
	Final bool
}

// An Origin says where a job found its files.
type Origin struct {
	// Host is where the vault was reached, or empty if that is unknown.
	Host string
	// Listed is when the job's listing was recorded, in Unix seconds. It stands in for a file's time of writing, where that is unknown.
	Listed int64
	// Mount is the ID of the job's dataset.Mount.
	Mount uint64
	// OwnTop is as in job.Spec.
	OwnTop string
}

// A Reader is a member of a roster. The zero value names nobody.
type Reader struct {
	Name string
	Key  uint64 // as in job.Spec.Keys, or zero if it is unknown
}

// FirstOwner is the Reader in the records of releases that named none. Such a read is that of the first member to run on its disk.
var FirstOwner = Reader{Name: "\x00first owner"}

// An ID is the start of a hash.
type ID uint64

// IDOf returns the start of a hash, such as a job's ID.
func IDOf(h dataset.Hash) ID { return ID(binary.BigEndian.Uint64(h[:])) }

// SealOf names a job's seal, and the place that each file has in its table. It is zero if the job has none.
func SealOf(j *job.Job) ID {
	if len(j.SealPages) == 0 {
		return 0
	}
	h := dataset.NewLineHash()
	fmt.Fprintf(h, "%x %v\n", j.SealPages, j.TableGaps)
	return IDOf(h.Files(j.Files, func(h *dataset.LineHash, f *dataset.File) {
		if f.Size > 0 {
			h.Quoted(f.Name).Number(f.Size).End()
		}
	}).Sum())
}

// A Reason says what a retraction takes back. The numbers are stored, so they never change.
// A reason that this build does not know takes back every fact that the retraction covers.
type Reason uint8

// The reasons for a retraction.
const (
	Overwritten  Reason = iota + 1 // the file changed while it was being read, so no fact about it stands
	Misread                        // reads of the range were contradicted
	Forgotten                      // the Partial reads of the range may be what made something fail
	Refuted                        // more peers lied in Job than were declared, so no unfinished job's quorums prove anything; with no Job, nor do any others
	Outvoted                       // Job found this peer's reads or its fleet's quorums false, and took back its verdicts
	SumFailed                      // the file did not match the Checksum that the vault has for it
	HashFailed                     // the file did not match a Checksum that the operator gave, which may have been a slip
	Contradicted                   // the vault has other bytes in the file than Seal says
	Displaced                      // a job has finished with other bytes in the range than some fact named; those that it bore out are written again
	FirstMounted                   // Job is the ID of the first dataset.Mount that a run has recorded; facts that name no mount count in no other
)

// A Retraction takes back facts whose At is no later than its own.
type Retraction struct {
	Why Reason
	At  int64
	Job ID
	// Seal is the seal that the job had, if any.
	Seal ID
	// File is nil if the retraction covers every file. Len is zero if it covers the whole file.
	File     *dataset.File
	Off, Len int64
}
