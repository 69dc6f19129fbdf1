package node

import (
	"context"
	"log/slog"

	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/store"
)

//go:fix inline
type Event = event.Event

//go:fix inline
type Past = depot.Past

//go:fix inline
type Night = depot.Night

//go:fix inline
type Legacy = depot.Legacy

//go:fix inline
type Earlier = depot.Earlier

//go:fix inline
type Private = depot.Private

//go:fix inline
type Listing = resolve.Listing

//go:fix inline
type Terms = resolve.Terms

//go:fix inline
type Resolved = resolve.Resolved

//go:fix inline
type Meter = resolve.Meter

//go:fix inline
type SealWatch = resolve.SealWatch

var (
	ErrBadRecord = depot.ErrBadRecord
	ErrMtime     = resolve.ErrMtime
	ErrUnfitSeal = resolve.ErrUnfitSeal
)

//go:fix inline
func ReportAside(report func(Event)) func(path string, names []string) {
	return event.ReportAside(report)
}

//go:fix inline
func OpenStore(out string, j *job.Job, p depot.Policy) (*store.Store, *store.Recovered, error) {
	return depot.OpenStore(out, j, p)
}

//go:fix inline
func Stored(out string) (j *job.Job, pieces []store.Piece, published bool, err error) {
	return depot.Stored(out)
}

//go:fix inline
func ReadPast(out string) (Past, error) {
	return depot.ReadPast(out)
}

//go:fix inline
func StoredAs(out string, j *job.Job) *job.Job {
	return depot.StoredAs(out, j)
}

//go:fix inline
func GuestNotes(out string, j *job.Job) [][]byte {
	return depot.GuestNotes(out, j)
}

//go:fix inline
func NightOf(out string, stored *job.Job, finished bool) Night {
	return depot.NightOf(out, stored, finished)
}

//go:fix inline
func Look(ctx context.Context, src source.Source, t Terms, out string, log *slog.Logger) (Listing, error) {
	return resolve.Look(ctx, src, t, out, log)
}

//go:fix inline
func Glance(ctx context.Context, src source.Source, t Terms, log *slog.Logger) (Listing, error) {
	return resolve.Glance(ctx, src, t, log)
}

//go:fix inline
func Resolve(ctx context.Context, src source.Source, l Listing, t Terms, roster *fleet.Roster, out string) (Resolved, error) {
	return resolve.Resolve(ctx, src, l, t, roster, out)
}

//go:fix inline
func JobOf(l Listing, t Terms, roster *fleet.Roster) (j *job.Job, why string, err error) {
	return resolve.JobOf(l, t, roster)
}

//go:fix inline
func CheckUnsealed(l Listing, t Terms) error {
	return resolve.CheckUnsealed(l, t)
}
