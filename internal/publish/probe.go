package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"mete/internal/repo/storage"
)

// probeName is the object on which a command tests the store's conditions. It stays, so that the test needs no deletion.
const probeName = "mete-probe"

// ErrNoConditions refuses a store on which two commands at once could lose a release.
var ErrNoConditions = errors.New("the store ignores the conditions on a write, so two commands at once could damage the repository; " +
	"nothing was changed. Upgrade the store, or publish to a folder and serve that")

func probeText() []byte {
	return []byte("mete tests the store's conditional writes on this object. " + rand.Text() + "\n")
}

// probe proves that the store takes a write whose condition is true, and refuses both kinds of false condition.
func (r *Repository) probe(ctx context.Context) error {
	version, made, err := r.probeTruth(ctx)
	for _, wrong := range []string{"", falsify(version)} {
		if err == nil {
			err = r.probeFalsehood(ctx, wrong)
		}
	}
	if err == ErrNoConditions {
		if made {
			_ = r.Store.Delete(ctx, probeName) // it does no harm if it stays
		}
		return err
	} else if err != nil {
		return fmt.Errorf("testing the store's conditional writes: %w", err)
	}
	return nil
}

// readProbe returns an empty version if there is no probe.
func (r *Repository) readProbe(ctx context.Context) (text []byte, version string, err error) {
	version, err = r.readSwapped(ctx, probeName, func(b []byte) error { text = b; return nil })
	if errors.Is(err, storage.ErrAbsent) {
		return nil, "", nil
	}
	return text, version, err
}

// probeTruth replaces the probe, and first makes it if need be. Another command's test may come between a read and a write, so only
// a refusal that leaves the probe as it was counts against the store. It returns a version that the probe has had.
func (r *Repository) probeTruth(ctx context.Context) (version string, made bool, err error) {
	_, version, err = r.readProbe(ctx)
	made = version == ""
	for stalls := 0; err == nil; {
		was, text := version, probeText()
		failure := r.Store.Swap(ctx, probeName, was, text)
		if failure == nil && was != "" {
			break
		} else if failure != nil && !errors.Is(failure, storage.ErrCondition) {
			return "", made, failure
		}
		var now []byte
		if now, version, err = r.readProbe(ctx); err != nil || was != "" && bytes.Equal(now, text) { // the answer was lost
			break
		} else if version != was {
			stalls = 0
		} else if stalls++; stalls == tries {
			return "", made, fmt.Errorf("the store refuses a write whose condition is true, so nothing was changed: %w", cmp.Or(failure, errNotStored))
		} else {
			err = pause(ctx, stalls)
		}
	}
	return version, made, err
}

// probeFalsehood makes a write with a false condition. If that is acknowledged and has no effect, the answer was not the store's, and it asks again.
func (r *Repository) probeFalsehood(ctx context.Context, wrong string) error {
	for range fewTries {
		text := probeText()
		if err := r.Store.Swap(ctx, probeName, wrong, text); errors.Is(err, storage.ErrCondition) {
			return nil
		} else if err != nil {
			return err
		} else if now, _, err := r.readProbe(ctx); err != nil {
			return err
		} else if bytes.Equal(now, text) {
			break
		}
	}
	return ErrNoConditions
}

// falsify returns another version of the same form, be that a hash or a number.
func falsify(version string) string {
	at := strings.LastIndexAny(version, "0123456789")
	if at < 0 {
		return "1"
	}
	return version[:at] + string(rune(version[at]^1)) + version[at+1:]
}
