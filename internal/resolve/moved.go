package resolve

import (
	"context"
	"log/slog"

	"mete/internal/source"
)

//go:fix inline
func Look(ctx context.Context, src source.Source, t Terms, out string, log *slog.Logger) (Listing, error) {
	return Release(ctx, src, t, out, log)
}

//go:fix inline
func Glance(ctx context.Context, src source.Source, t Terms, log *slog.Logger) (Listing, error) {
	return Preview(ctx, src, t, log)
}
