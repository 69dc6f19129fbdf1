package resolve

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/store"
)

// slowListing is how long a listing may take before the operator hears of it.
const slowListing = 15 * time.Second

// A Listing is what one look at the vault found.
type Listing struct {
	// Files are the vault's listing, and whatever the seal and the checksums add to it.
	Files []dataset.File
	// Seal is nil unless the vault has one for this very version.
	Seal *seal.Fit
	// SealFile is what lies in the seal's place, fit or not. It is zero if nothing does.
	SealFile dataset.File
	// Data names the version that the vault listed, whatever seal lay beside it.
	Data dataset.Hash
	// Pages let a watcher check the listing a little at a time. They leave out the seal.
	Pages []source.Page
	// Heads is how many HEADs the files take in a first look.
	Heads int
	// Warnings are for the operator, once for each listing.
	Warnings []string
	// VaultAhead is how far the vault's clock is ahead of this machine's.
	VaultAhead time.Duration
	// SealWatch tells when the seal is no longer as it was found. It is nil after a Glance.
	SealWatch *SealWatch

	trailer      dataset.Hash // of the seal's, if a sound one was read
	LedAway      bool         // as in source.Listing
	address      string       // likewise
	gappy        bool         // the vault's listing may leave out something that a seal would add
	sealListed   bool         // so no answer to a HEAD means that there is none
	partlySealed bool         // Seal fits, but was not made of the hidden files
	unread       bool         // misshapen is for want of a trailer, which another try may bring
	misshapen    error        // why the tree cannot do without its seal, which is unfit
}

// Look asks the vault what it holds now, until it answers. It pays for a seal's trailer,
// and keeps that beside the output, whose store.Lock the caller holds.
func Look(ctx context.Context, src source.Source, t Terms, out string, log *slog.Logger) (Listing, error) {
	reader := sealReader{source: src, chunkSize: t.ChunkSize, out: out, terms: t, log: log}
	readerFor := func(listed []dataset.File) lookReader {
		reader.listed, reader.tab = listed, tabOf(out).forData(nameData(listed))
		return reader
	}
	var l Listing
	var err error
	tries := 0
	unseen := source.Retry(ctx, warnOfRetries(ctx, log), func() error {
		if l, err = look(ctx, src, t, log, readerFor); err != nil {
			return nil // look has outlasted all that can pass
		}
		if l.SealFile.Seal && l.Seal == nil {
			_ = store.WriteState(out, unfitName, unfitNote(l.Data, l.trailer)) // or else the next look is charged to the night
		}
		tries++
		if err := l.checkSealGone(ctx, reader, tries >= sealTries); err != nil {
			return err
		}
		return l.checkNoNewFallback(source.WithOnRetry(ctx, warnOfRetries(ctx, log)), src, t, out)
	})
	err = cmp.Or(err, unseen)
	reader.reserve = new(int64)
	l.SealWatch = &SealWatch{reader: reader, file: l.SealFile, trailer: l.trailer}
	return l, err
}

// Glance is a Look for no output. It pays for a seal's trailer each time, and keeps nothing.
func Glance(ctx context.Context, src source.Source, t Terms, log *slog.Logger) (Listing, error) {
	return look(ctx, src, t, log, func([]dataset.File) lookReader {
		return glancer{&source.Reader{Source: src, ChunkSize: t.ChunkSize}}
	})
}

// A lookReader makes the reads that a look needs.
type lookReader interface {
	trailer(ctx context.Context, sealFile dataset.File) ([]byte, error)
	marker(ctx context.Context, n int, f dataset.File) ([]byte, error)
}

type glancer struct{ *source.Reader }

func (g glancer) trailer(ctx context.Context, f dataset.File) ([]byte, error) {
	return seal.ReadTrailer(f.Size, g.ChunkSize, func(off int64, buf []byte) error { return g.Read(ctx, f, off, buf, nil) })
}

func (g glancer) marker(ctx context.Context, _ int, f dataset.File) ([]byte, error) {
	b := make([]byte, f.Size)
	return b, g.Read(ctx, f, 0, b, nil)
}

// warnOfRetries returns an onRetry that logs, and calls that of ctx. A busy vault may refuse thousands of a listing's requests, so it skips some.
func warnOfRetries(ctx context.Context, log *slog.Logger) func(error, time.Duration) {
	often := rate.Sometimes{First: 3, Interval: 10 * time.Second}
	return func(err error, wait time.Duration) {
		often.Do(func() {
			log.Warn("the vault did not answer", "err", err, "retry_in", wait)
			if tell := source.OnRetry(ctx); tell != nil {
				tell(err, wait)
			}
		})
	}
}

func look(ctx context.Context, src source.Source, t Terms, log *slog.Logger, readerFor func(listed []dataset.File) lookReader) (l Listing, err error) {
	slow := time.AfterFunc(slowListing, func() { log.Info("still listing the vault") })
	defer slow.Stop()
	retrying := warnOfRetries(ctx, log)
	ctx = source.WithOnRetry(ctx, retrying)
	var listed source.Listing
	list := func() (err error) { listed, err = src.List(ctx); return err }
	if err := source.Retry(ctx, retrying, list); err != nil {
		return l, err
	}
	var missing []string
	err = source.Retry(ctx, retrying, func() error {
		l = Listing{Files: listed.Files, Data: nameData(listed.Files), Pages: slices.Clip(listed.Pages), Heads: listed.Heads, gappy: len(listed.Gaps) > 0, sealListed: listed.HasSeal}
		if missing, err = l.complete(ctx, src, t, readerFor(listed.Files)); err != nil {
			return err
		}
		// Hidden files are named and asked for after the listing. Unless a seal fits them all, only another shows that they are of its version.
		// And a seal that seems stale may be newer than the listing.
		if l.partlySealed || l.Seal == nil && (l.trailer != dataset.Hash{} || len(l.Pages) > len(listed.Pages)) {
			if err := source.Retry(ctx, retrying, list); err != nil {
				return err
			} else if nameData(listed.Files) != l.Data {
				return source.ErrUnsteady
			}
		}
		if listed.PastCaches {
			return l.checkSealNotHidden(ctx, src)
		}
		return nil
	})
	if err != nil {
		return l, err
	}
	l.VaultAhead, l.LedAway, l.address = src.Ahead(), listed.LedAway, listed.Address
	l.Heads += len(l.Pages) - len(listed.Pages)
	if l.Seal == nil || !l.Seal.Whole {
		l.Warnings = append(l.Warnings, listed.Gaps...)
	}
	sums, err := throughLinks(l.Files, t.Checksums)
	if err == nil {
		err = addChecksums(l.Files, sums)
	}
	if err == nil && !t.takesAnyPage() {
		err = source.Retry(ctx, retrying, func() error { return l.checkNoFallback(ctx, src) })
	}
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("the vault lacks %d of the files in --checksums, such as %q; the copy would be incomplete", len(missing), missing[0])
	}
	return l, err
}

// complete adds the files that the seal or the checksums name and the listing hid, and
// then tries the seal. It returns the names in the checksums that the vault lacks.
func (l *Listing) complete(ctx context.Context, src source.Source, t Terms, read lookReader) (missing []string, err error) {
	trailer, unfit, err := l.findSeal(ctx, src, read)
	if err != nil {
		return nil, err
	}
	var hidden []string // even a stale seal shows that a copy without these would be incomplete
	// A name that leads through one of its links was not sealed as such, and would make it seem stale.
	direct, linked := maps.Clone(t.Checksums), map[string]dataset.Checksum{}
	if trailer != nil {
		hidden = trailer.Hidden()
		follow := trailer.Follower()
		for name, sum := range t.Checksums {
			if follow(name) != name {
				linked[name] = sum
				delete(direct, name)
			}
		}
	}
	listed := *l
	if missing, err = l.addNamed(ctx, src, hidden, direct); err != nil {
		return nil, err
	}
	if trailer != nil {
		if unfit, err = l.fit(ctx, trailer, t, read); err == nil && unfit != nil && !trailer.Whole() {
			unfit, err = l.fitListed(ctx, listed, trailer, unfit, t, read)
		}
		if err == nil && unfit != nil {
			unfit, err = l.fitFlat(ctx, trailer, unfit, t, read)
		}
		if err != nil {
			return nil, err
		}
	}
	if unfit != nil {
		more, err := l.addNamed(ctx, src, nil, linked)
		if missing = append(missing, more...); err != nil {
			return nil, err
		}
	}
	if unfit != nil && len(hidden) > 0 { // then nothing vouches for them
		unreal, err := source.Fallbacks(ctx, src, l.beyond(listed))
		if len(unreal) > 0 {
			*l = listed
			gone := func(name string) bool { _, ok := slices.BinarySearch(unreal, name); return ok }
			missing, err = l.addNamed(ctx, src, slices.DeleteFunc(slices.Clone(hidden), gone), t.Checksums)
		}
		if err != nil {
			return nil, err
		}
	}
	if unfit != nil {
		l.Warnings = append(l.Warnings, "going on as if there were no seal: "+unfit.Error())
		if trailer != nil && trailer.Shapes() {
			l.misshapen = fmt.Errorf("%w. Without it the copy would lose its links, empty folders or modes", unfit)
		} else if slices.ContainsFunc(hidden, func(name string) bool { // a cache may serve them with the old seal
			f, ok := dataset.Find(l.Files, name)
			return ok && !t.Checksums[name].Trusted() && source.VersionIsMtime(f)
		}) {
			l.misshapen = fmt.Errorf("%w. Without it nothing shows that its hidden files are of this version", unfit)
		} else if trailer == nil {
			err = l.missUnread(ctx, src, unfit)
		} else if wrongSize := trailer.CheckChunks(t.ChunkSize); wrongSize != nil && slices.ContainsFunc(l.Files, func(f dataset.File) bool {
			return f.Size > 0 && !t.Checksums[f.Name].Trusted() && (!f.Checksum.Trusted() || f.Checksum.Presumed)
		}) {
			l.misshapen = fmt.Errorf("%w. Without the seal, a file that has changed and kept its ETag would go unnoticed", wrongSize)
		} else if trailer.Whole() && l.gappy && source.VersionIsMtime(l.SealFile) {
			l.misshapen = fmt.Errorf("%w. It was made with --from, and a cache may hide a newer one that has hidden files, links or modes", unfit)
		}
	} else if l.Seal != nil {
		l.Files = l.Seal.Files
		for _, name := range slices.Sorted(maps.Keys(linked)) {
			if f, ok := dataset.Find(l.Files, dataset.Follow(l.Files, name)); !ok || !f.Mode.IsRegular() {
				missing = append(missing, name)
			}
		}
	}
	return missing, err
}

// checkSealNotHidden is for a listing that has gaps, and no seal to fill them. A cache may remember that there was none, or keep the last.
// It then fetches the whole seal for this request, which is why one that fits is not asked for so.
func (l *Listing) checkSealNotHidden(ctx context.Context, src source.Source) error {
	if l.Seal != nil || !l.gappy || l.misshapen != nil {
		return nil
	}
	l.Heads++
	fresh, err := source.Insist(ctx, func() (dataset.File, error) { return src.Stat(source.PastCaches(ctx), seal.TreeName) })
	if source.Fatal(err) || err == nil && fresh.Version == l.SealFile.Version {
		return nil
	} else if err != nil {
		return err
	}
	if now, err := sealNext(ctx, src); err != nil && !source.Fatal(err) {
		return err
	} else if err == nil && now != l.SealFile {
		return errors.New("the seal came while it was being looked for")
	}
	l.misshapen = errors.New("a cache hides the vault's seal, which may name hidden files, links or modes; clear the cache, or run again once it has let go")
	return nil
}

// statNext is Stat, right after another request.
func statNext(ctx context.Context, src source.Source, name string) (dataset.File, error) {
	return source.FollowUp(ctx, func() (dataset.File, error) { return src.Stat(ctx, name) })
}

// sealNext is Seal, right after another request.
func sealNext(ctx context.Context, src source.Source) (dataset.File, error) {
	return source.FollowUp(ctx, func() (dataset.File, error) {
		f, _, err := src.Seal(ctx)
		return f, err
	})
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
	l.misshapen = fmt.Errorf("%w. It may name hidden files, links or modes, so have it served whole", unfit)
	return nil
}

// addNamed adds the hidden files that a seal names, and then those that have a checksum. It returns the names of the second kind that the vault lacks.
func (l *Listing) addNamed(ctx context.Context, src source.Source, hidden []string, sums map[string]dataset.Checksum) (missing []string, err error) {
	if l.single() {
		return nil, nil
	}
	if _, err = l.addUnlisted(ctx, src, hidden); err != nil {
		return nil, fmt.Errorf("the seal names a file that the vault does not serve; have it served, or remove it and run 'mete seal' again: %w", err)
	}
	var summed []string
	for name := range sums {
		summed = append(summed, dataset.Follow(l.Files, name))
	}
	if missing, err = l.addUnlisted(ctx, src, summed); err != nil {
		return nil, fmt.Errorf("--checksums names a file that the vault does not serve: %w", err)
	}
	return missing, nil
}

// fit tries a seal on the files. It returns why the seal is unfit, if it is.
func (l *Listing) fit(ctx context.Context, trailer *seal.Trailer, t Terms, read lookReader) (unfit, err error) {
	if l.Seal, unfit = trailer.Fit(l.Files, l.SealFile, t.ChunkSize); unfit != nil && t.Marker != "" {
		if marker, ok := dataset.Find(l.Files, trailer.Follower()(t.Marker)); ok {
			return l.fitAround(ctx, marker, trailer, unfit, t.ChunkSize, read)
		}
	}
	return unfit, nil
}

// fitListed is for a seal that was made without --from, and so of the listing alone. The checksums stand in for it on the hidden files that they name.
func (l *Listing) fitListed(ctx context.Context, listed Listing, trailer *seal.Trailer, was error, t Terms, read lookReader) (unfit, err error) {
	hidden := l.beyond(listed)
	if len(hidden) == 0 {
		return was, nil
	}
	if unfit, err = listed.fit(ctx, trailer, t, read); unfit != nil || err != nil {
		return unfit, err
	}
	if err := listed.Seal.AddHidden(hidden, t.Checksums, t.ChunkSize); err != nil {
		return fmt.Errorf("the seal lacks the hidden files in --checksums, and %w; run 'mete seal' again with --from", err), nil
	}
	l.Seal, l.partlySealed = listed.Seal, true
	return nil, nil
}

// fitFlat is for a seal that was made when our own vault still followed every link below a URL such as /latest/.
func (l *Listing) fitFlat(ctx context.Context, trailer *seal.Trailer, was error, t Terms, read lookReader) (unfit, err error) {
	flat := Listing{Files: dataset.Flat(l.Files), SealFile: l.SealFile}
	if flat.Files == nil {
		return was, nil
	}
	if unfit, err = flat.fit(ctx, trailer, t, read); unfit != nil || err != nil {
		return was, err
	}
	l.Seal = flat.Seal
	return nil, nil
}

// beyond returns the files that have been added to what the vault listed.
func (l *Listing) beyond(listed Listing) []dataset.File {
	return slices.DeleteFunc(slices.Clone(l.Files), func(f dataset.File) bool {
		_, ok := dataset.Find(listed.Files, f.Name)
		return ok
	})
}

// fitAround tries a seal that does not fit the tree on all of it but the marker. It returns why the seal is still unfit, if it is.
func (l *Listing) fitAround(ctx context.Context, marker dataset.File, trailer *seal.Trailer, was error, chunkSize int, read lookReader) (unfit, err error) {
	fit, late := trailer.FitBefore(marker, l.Files, l.SealFile, chunkSize)
	if fit == nil {
		return was, nil
	} else if marker.Size*int64(len(late)) > seal.MaxMarker {
		return fmt.Errorf("the marker %q came after it, and is too large for every peer to read; keep it within %d KiB, over all its names", marker.Name, seal.MaxMarker>>10), nil
	}
	for n, f := range late { // each is read, as a like version does not show that it is the same file
		var data []byte
		if f.Size > 0 {
			if data, err = read.marker(ctx, n, f); err != nil {
				return nil, err
			}
		}
		if unfit = fit.AddMarker(f, data, chunkSize); unfit != nil {
			return unfit, nil
		}
	}
	l.Seal = fit
	return nil, nil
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
			return fmt.Errorf("the seal cannot be read: %v", l.misshapen) // %v, as asking again may help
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
		lost = fmt.Sprintf("hidden files, such as %q", hidden[0])
	}
	if lastTry && r.terms.SkipUnfitSeal { // not at once: a refusal that passes should take nothing away
		l.Warnings = append(l.Warnings, "the seal cannot be read, so the copy loses its "+lost)
		return nil
	}
	err = fmt.Errorf("the seal cannot be read (%v), and without it the copy would lose its %s; have the seal served whole, or to go on without, add --skip-unfit-seal or remove %s",
		cmp.Or(err, errors.New("it is denied or damaged")), lost, path)
	if lastTry {
		err = fmt.Errorf("%w: %w", source.ErrInconsistent, err)
	}
	return err
}

func (l *Listing) single() bool { return len(l.Files) == 1 && l.Files[0].Name == "" }

// addUnlisted gives each name that the listing hid a page, found or not.
func (l *Listing) addUnlisted(ctx context.Context, src source.Source, names []string) (missing []string, err error) {
	listed := l.Files
	if l.Files, missing, err = source.Unlisted(ctx, src, listed, names); err != nil || len(names) == 0 {
		return nil, err
	}
	for _, f := range l.Files {
		if was, _ := dataset.Find(listed, f.Name); was != f {
			l.Pages = append(l.Pages, source.PageOf(f))
		}
	}
	for _, name := range missing {
		if dataset.ValidName(name) {
			l.Pages = append(l.Pages, source.PageOf(dataset.File{Name: name}))
		}
	}
	return missing, nil
}

// findSeal returns the trailer of the seal beside the data, if there is one, or
// why that is unfit for use. Its error is one that may pass.
func (l *Listing) findSeal(ctx context.Context, src source.Source, read lookReader) (trailer *seal.Trailer, unfit, err error) {
	var b []byte
	file, found, err := src.Seal(ctx)
	if found {
		l.SealFile = file
		b, err = read.trailer(ctx, file)
	}
	switch {
	case errors.Is(err, source.ErrChanged): // %v, as asking again will help
		return nil, nil, fmt.Errorf("the seal was replaced while it was being read: %v", err)
	case source.Fatal(err) && !errors.Is(err, source.ErrCeiling) && !errors.Is(err, source.ErrUncounted):
		return nil, err, nil
	case err == nil && !found && l.sealListed:
		return nil, errors.New("the vault lists a seal, but does not serve it"), nil
	case err != nil || !found:
		return nil, nil, err
	}
	if trailer, unfit = seal.Parse(b); unfit == nil {
		l.trailer = sha256.Sum256(b)
	}
	return trailer, unfit, nil
}

func nameData(files []dataset.File) dataset.Hash {
	h := sha256.New()
	fmt.Fprint(h, seal.Versions(files))
	for _, f := range files {
		fmt.Fprintf(h, "%q\n", f.Object)
	}
	return dataset.Hash(h.Sum(nil))
}

// throughLinks gives each checksum to the file that its name leads to, as sha256sum follows links.
func throughLinks(files []dataset.File, sums map[string]dataset.Checksum) (map[string]dataset.Checksum, error) {
	followed := map[string]dataset.Checksum{}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		target, sum := dataset.Follow(files, name), sums[name]
		both, agree := followed[target].And(sum)
		if !agree {
			return nil, fmt.Errorf("%q is %q by a link, but --checksums gives them different checksums", name, target)
		}
		followed[target] = both
	}
	return followed, nil
}
