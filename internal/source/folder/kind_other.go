//go:build !linux

package folder

// hasChangeTimes knows only Linux's file systems.
func hasChangeTimes(string) (bool, error) { return false, nil }
