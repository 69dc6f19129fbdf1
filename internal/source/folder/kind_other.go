//go:build !linux

package folder

import (
	"os"

	"mete/internal/dataset"
)

// Only Linux's file systems are known to keep true change times.

func timekeepingAt(string, uint64) (timekeeping, error) { return unsureTimes, nil }

func hasBirthTime(string) bool { return false }

func isMountRoot(string) (mounted, known bool) { return false, false }

func protect(*os.File, int64, int, bool) {}

func awaitWrite(*os.File, int64) {}

func mountAt(string) (none dataset.Mount) { return none }

func openUnlinked(string, string) *os.File { return nil }
