//go:build !linux

package guard

// WrittenBelow finds nothing where there is no /proc.
func WrittenBelow(int, string) map[string]uint64 { return nil }

// Written finds nothing where there is no /proc.
func Written(string) map[string]uint64 { return nil }
