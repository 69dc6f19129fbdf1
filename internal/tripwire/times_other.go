//go:build !linux

package tripwire

// TimesWillShow is false wherever the kernel cannot say whether a file has a writer.
func TimesWillShow(int) bool { return false }

// MountOf is zero wherever no change time is trusted.
func MountOf(uint64) uint64 { return 0 }
