package resolve

import (
	"bytes"
	"fmt"
	"slices"

	"mete/internal/dataset"
	"mete/internal/source"
)

// MaxReadings is how often one chunk is read before the way from the vault is blamed.
const MaxReadings = 4

// ReadAlike reads a small file until two reads agree, of which one may have been seen before.
func ReadAlike(f dataset.File, read readAt, seen ...[]byte) ([]byte, error) {
	for range MaxReadings {
		data := make([]byte, f.Size)
		if err := read(0, data); err != nil || slices.ContainsFunc(seen, func(earlier []byte) bool { return bytes.Equal(earlier, data) }) {
			return data, err
		}
		seen = append(seen, data)
	}
	return nil, fmt.Errorf("%w: %d reads of %q all differ", source.ErrInconsistent, MaxReadings, f.Name)
}
