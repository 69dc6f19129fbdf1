package dataset

import "fmt"

// A Mount is the time for which the local disks of a source have stayed mounted. A version that is made of a change time proves
// nothing outside it, since a power cut can keep a write and lose its time. The zero value is for any other source.
type Mount struct {
	ID uint64
	// Booted is when the machine started, in Unix seconds.
	Booted int64
}

// Covers reports whether a version that was listed at some time, in the mount with some ID, means the same in this one.
// The ID is zero in the records of earlier releases. See facts.FirstMounted for what else bounds those.
func (m Mount) Covers(id uint64, listed int64) bool {
	return m.ID == 0 || id == m.ID || id == 0 && listed >= m.Booted
}

// WithSum lengthens a version that is made of a change time by a hash of its file's bytes, so that it holds in every Mount.
func WithSum(version string, sum uint64) string {
	return fmt.Sprintf(`%s%012x"`, version[:len(version)-1], sum>>16)
}

// WithoutSum undoes WithSum. It returns a version of any other length as it is.
func WithoutSum(version string) string {
	const plain, summed = 26, 38
	if len(version) == summed {
		return version[:plain-1] + `"`
	}
	return version
}
