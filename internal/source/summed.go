package source

import (
	"context"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// Summed reports whether the vault has a sum that ties a file's version to its bytes. It makes one attempt, and reads no chunk.
func Summed(ctx context.Context, s Source, f dataset.File) (bool, error) {
	f.Checksum = f.Checksum.WithPresumed(f.Checksum.Presumed() || onePart(f)) // a web server is asked about parts only now
	sum, err := Confirm(ctx, s, f)
	return sum.Known(), err
}

// ConfirmOnePart clears Rewritable in each object that the store confirms as an upload of one part, since its ETag is then a sum.
func ConfirmOnePart(ctx context.Context, s Source, files []dataset.File) error {
	doubted := func(f dataset.File) bool { return f.Rewritable && !f.Checksum.Trusted() && onePart(f) }
	return backend.StatEach(ctx, files, doubted, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		summed, err := Summed(ctx, s, f)
		if summed && err == nil {
			f.Rewritable = false
		}
		return f, err
	})
}

func onePart(f dataset.File) bool {
	_, parts := rest.ETagSum(f.Version)
	return parts == 1
}
