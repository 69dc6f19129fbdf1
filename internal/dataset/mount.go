package dataset

import "fmt"

// A Mount is the time for which the local disks of a source have stayed mounted. A version that is made of a change time proves
// nothing outside it, since a power cut can keep a write and lose its time. The zero value is for any other source.
type Mount struct {
	// ID is that of the disk which holds the source's top.
	ID uint64
	// Disks has the ID of each other local disk that is mounted inside the source, by device.
	// A node's facts go by ID alone, which a restart of the machine renews, so that a disk that has been away is not bought again.
	Disks map[uint64]uint64
	// Booted is when the machine started, in Unix seconds.
	Booted int64
}

// On returns the ID for a file on a device.
func (m Mount) On(device uint64) uint64 {
	if id, inside := m.Disks[device]; inside {
		return id
	}
	return m.ID
}

// Whole returns an ID that changes with that of any of the disks.
func (m Mount) Whole() uint64 {
	whole := m.ID
	for _, id := range m.Disks {
		whole += 2 * id // an ID is odd, and so never zero
	}
	return whole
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
