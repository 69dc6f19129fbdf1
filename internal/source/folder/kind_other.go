//go:build !linux

package folder

// Only Linux's file systems are known.

func timekeepingAt(string) (timekeeping, error) { return unsureTimes, nil }

func hasBirthTime(string) bool { return false }

func isMountRoot(string) (mounted, known bool) { return false, false }
