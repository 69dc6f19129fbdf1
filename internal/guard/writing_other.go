//go:build !linux

package guard

import "mete/internal/disk"

// WrittenBelow finds nothing where there is no /proc.
func WrittenBelow(int, string) map[string]disk.Info { return nil }

// Written finds nothing where there is no /proc.
func Written(string) map[string]disk.Info { return nil }
