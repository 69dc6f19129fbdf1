package resolve

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// This file finds the seal, and tells one that is absent from one that cannot be had.

// findSeal returns the seal's trailer if there is a seal, or else in unfit the reason why it cannot be used. err
// is a failure that may be temporary. l.SealFile is set before reader is called.
func (l *Listing) findSeal(ctx context.Context, src source.Source, reader func() partReader) (trailer *seal.Trailer, unfit, err error) {
	var b []byte
	file, found, err := src.Seal(ctx)
	if found {
		l.SealFile = file
		b, err = reader().trailer(ctx, file)
	}
	switch {
	case err != nil:
		unfit, err = sortSealError(err)
		return nil, unfit, err
	case !found && l.sealListed:
		return nil, errors.New("the vault lists a seal, but does not serve it"), nil
	case !found:
		return nil, nil, nil
	}
	if trailer, unfit = seal.Parse(b); unfit == nil {
		l.trailer, l.hints = sha256.Sum256(b), hints{trailer.History(), trailer.TableID(), trailer.Zeros()}
	}
	return trailer, unfit, nil
}

// sortSealError says whether a failure to read the seal makes that unfit, or else ends the attempt.
func sortSealError(failure error) (unfit, err error) {
	switch {
	case errors.Is(failure, source.ErrChanged): // %v, as asking again will help
		return nil, fmt.Errorf("the seal was replaced while it was being read: %v", failure)
	case source.Fatal(failure) && !errors.Is(failure, source.ErrCeiling) && !errors.Is(failure, source.ErrUncounted):
		return failure, nil
	}
	return nil, failure
}

// errSealFails means that the vault serves the data but always fails on the seal's name, as some do on any name that they lack.
var errSealFails = errors.New("the vault serves the data, but fails whenever it is asked whether there is a seal")

// probeTries is how often in a row that must happen. With the pauses between, it takes some ten seconds.
const probeTries = 8

// A sealProbe is a vault that is not asked for its seal without end. It is for one goroutine.
type sealProbe struct {
	source.Source
	pages    []source.Page // of the data
	failures int
}

// Seal tells an outage from a vault that fails on this name, by asking for the data after every second failure.
// After each would not do, as a throttle may refuse whatever follows an answer.
func (p *sealProbe) Seal(ctx context.Context) (dataset.File, bool, error) {
	f, err := source.FollowUp(ctx, func() (dataset.File, error) {
		f, _, err := p.Source.Seal(ctx)
		return f, err
	})
	if err == nil || source.Fatal(err) || len(p.pages) == 0 || backend.RefusedWith(err, http.StatusTooManyRequests) { // the Hub throttles files apart from listings
		p.failures = 0
		return f, err == nil && f.Seal, err
	}
	if p.failures++; p.failures%2 == 1 {
		return dataset.File{}, false, err
	} else if _, outage := p.Peek(ctx, p.pages[0]); outage != nil {
		p.failures = 0
	} else if p.failures >= probeTries {
		err = final{fmt.Errorf("%w (%v)", errSealFails, err)}
	}
	return dataset.File{}, false, err
}

// checkSealNotHidden asks for the seal past any cache, if the listing has gaps and no seal fills them. A cache may
// remember that there was no seal, or keep the previous one. The request makes the cache fetch the whole seal, so
// it is not made when a seal fits.
func (l *Listing) checkSealNotHidden(ctx context.Context, src source.Source) error {
	if l.Seal != nil || !l.gappy || l.needsSeal != nil {
		return nil
	}
	l.Heads++
	fresh, err := source.Insist(ctx, func() (dataset.File, error) {
		return src.With(source.StatOptions{PastCaches: true}).Stat(ctx, seal.TreeName)
	})
	if source.Fatal(err) && !errors.Is(err, source.ErrQueryFails) || err == nil && fresh.Version == l.SealFile.Version {
		return nil
	} else if err != nil {
		return err
	}
	if now, err := sealNext(ctx, src); err != nil && !source.Fatal(err) {
		return err
	} else if err == nil && now != l.SealFile {
		return errors.New("the seal came while it was being looked for")
	}
	l.needsSeal = errors.New("a cache hides the vault's seal, which may name unlisted files, links or modes; clear the cache, or run again once it has let go")
	return nil
}

// missUnread is for a seal that gave no trailer. If a tree plainly has one, and its listing has gaps, nobody can tell what the copy would lack.
func (l *Listing) missUnread(ctx context.Context, src source.Source, unfit error) error {
	if l.single() {
		return nil
	} else if !errors.Is(unfit, source.ErrSealDenied) && !l.sealListed {
		if l.SealFile == (dataset.File{}) || !l.gappy {
			return nil
		} else if unreal, err := source.Fallbacks(ctx, src, []dataset.File{l.SealFile}); err != nil || len(unreal) > 0 {
			return err
		}
	}
	l.unread = true
	l.needsSeal = fmt.Errorf("%w. It may name unlisted files, links or modes, so have it served whole", unfit)
	return nil
}

// sealTries is how often a seal that the copy cannot do without is asked for, before that is an error.
const sealTries = 3

// checkSealGone is for a tree whose last seal gave it hidden files, links or modes. Only a seal that is plainly
// gone may take those away. A rule that denies names with a dot denies the seal too, and so hides what it hid.
func (l *Listing) checkSealGone(ctx context.Context, r sealReader, lastTry bool) error {
	if l.trailer != (dataset.Hash{}) || l.single() {
		return nil
	}
	last, path := r.lastTrailer()
	if last == nil || !last.Adds() {
		if l.unread && !r.terms.SkipUnfitSeal && !lastTry {
			return fmt.Errorf("the seal cannot be read: %v", l.needsSeal) // %v, as asking again may help
		}
		return nil
	}
	_, err := statNext(ctx, r.source, seal.TreeName)
	if source.Absent(err) && !l.sealListed {
		return nil
	} else if err != nil && !source.Fatal(err) {
		return err
	}
	lost := "links and modes"
	if hidden := last.Hidden(); len(hidden) > 0 {
		lost = fmt.Sprintf("unlisted files, such as %q", hidden[0])
	}
	if lastTry && r.terms.SkipUnfitSeal { // not at once: a refusal that passes should take nothing away
		l.Warnings = append(l.Warnings, "the seal cannot be read, so the copy loses its "+lost)
		l.lostWithSeal = slices.Sorted(slices.Values(last.Hidden()))
		return nil
	}
	err = fmt.Errorf("the seal cannot be read (%v), and without it the copy would lose its %s; have the seal served whole, or to go on without, add --skip-unfit-seal or remove %s",
		cmp.Or(err, errors.New("it is denied or damaged")), lost, path)
	if lastTry {
		err = fmt.Errorf("%w: %w", source.ErrInconsistent, err)
	}
	return err
}
