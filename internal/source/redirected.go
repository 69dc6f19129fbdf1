package source

import (
	"context"
	"fmt"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/doubt"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// withShortcuts lets a read of f go straight to where an earlier one was redirected.
func (r *Reader) withShortcuts(ctx context.Context, f dataset.File) context.Context {
	if f.Seal {
		return ctx
	}
	return rest.WithShortcuts(ctx, &r.shortcuts, func() {
		if backend.Pinned(f) && !r.Source.Traits().KeepsVersions {
			r.redirected.LoadOrStore(f.Name, f)
		}
	})
}

// redirectPatience is how long StillLeads waits. Each read was held to its version, so the copy is sound even if the vault is down by now.
const redirectPatience = 5 * time.Second

// StillLeads is for the end of a job. It returns ErrChanged if a file whose reads have bypassed its redirect now leads to other data.
func (r *Reader) StillLeads(ctx context.Context) error {
	var files []dataset.File
	for _, f := range r.redirected.Range {
		files = append(files, f.(dataset.File))
	}
	ctx, cancel := context.WithTimeout(r.meterProbes(ctx), redirectPatience)
	defer cancel()
	err := backend.StatEach(ctx, files, func(dataset.File) bool { return true }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		now, err := r.Source.Stat(ctx, f.Name)
		was, _ := rest.ETagOf(f)
		if is, _ := rest.ETagOf(now); err == nil && (now.Object != f.Object || is != was) {
			return f, fmt.Errorf("%w: it led to %s, version %s, and now leads to %s, version %s; run again to sync that", ErrChanged, f.Object, was, now.Object, is)
		} else if Fatal(err) {
			err = nil
		}
		return f, err
	})
	if !Fatal(err) {
		r.redirected.Clear()
		return nil
	}
	return err
}

// CheckMirrors refuses a file of l.Lagging or l.MayLag, as doubt.Mirror. It passes over those for which unjudged is false,
// since a hash or a seal will show an old version. otherwise names the way to have such a hash.
func CheckMirrors(l Listing, unjudged func(name string) bool, otherwise string) error {
	if i := slices.IndexFunc(l.Lagging, unjudged); i >= 0 {
		return doubt.Mirror.Refuse(fmt.Errorf("%w: %q is redirected to an older file than the one that is listed, or a cache serves such a file; "+
			"run again once the cache or the mirror has caught up, or %s", ErrChanged, l.Lagging[i], otherwise))
	} else if i := slices.IndexFunc(l.MayLag, unjudged); i >= 0 {
		return doubt.Mirror.Refuse(fmt.Errorf("%w: %q is redirected to a mirror, and no exact times show whether that is behind the index, so two releases could be mixed; "+
			"have the server list in JSON, or %s", ErrUnsupported, l.MayLag[i], otherwise))
	}
	return nil
}
