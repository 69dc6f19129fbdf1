package depot

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/store"
)

// Output is the part of a Policy that the store needs: how the output may be replaced.
type Output = store.Policy

// A Policy is the operator's say in how a job is stored, and in what it believes of earlier jobs.
type Policy struct {
	Output
	// Self is the member that this peer is, if any. Its reads go on record under that name.
	Self facts.Reader
	// Host is where the vault is reached. It goes on the job's record.
	Host string
	// Mirror is the operator's word that other hosts have the same objects.
	Mirror bool
	// Mount is as in facts.Terms.
	Mount dataset.Mount
	// Reuse names folders of any origin, and Siblings the copies of an agent's other datasets. An import takes from them what a seal or a hash proves.
	Reuse, Siblings []string
	// SealEntries, if not nil, is the whole table of the job's seal. Only the direct rule has that from the start.
	SealEntries []byte
	// LikelyTable, if not nil, hands over a guess at that table, once. An import takes those of its pages that are right.
	LikelyTable func() []byte
	// FormerVersion, if not nil, is as in the vault's traits.
	FormerVersion func(dataset.File) string
	// VaultAhead is how far the vault's clock is ahead of this machine's.
	VaultAhead time.Duration
	// ConfirmSum is needed by an import into a job that has presumed sums.
	ConfirmSum ConfirmSum
	// ReadTwice says that one read of the vault is not believed unless a sum or a seal checks it.
	ReadTwice bool
	// ReadOnce is the operator's word that one read is believed, whoever made it and however.
	ReadOnce bool
	// SumsWaived says that it means nothing if a weak sum fails.
	SumsWaived bool
	// HashWasWrong says that a hash which an earlier run was given, and failed, tells nothing against what was saved before it.
	HashWasWrong bool
}

// A ConfirmSum asks the vault for the real checksum of a file whose sum is presumed. It may have none.
type ConfirmSum func(dataset.File) (dataset.Checksum, error)

// AtEndpoint joins a bucket to its store, in a Policy's Host.
const AtEndpoint = facts.AtEndpoint

// Terms returns as much of the policy as bears on a verdict.
func (p Policy) Terms() facts.Terms {
	return facts.Terms{Self: p.Self, Host: p.Host, Mirror: p.Mirror, Mount: p.Mount, ReadTwice: p.ReadTwice, ReadOnce: p.ReadOnce, SumsWaived: p.SumsWaived, HashWasWrong: p.HashWasWrong}
}
