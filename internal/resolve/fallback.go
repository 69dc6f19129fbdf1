package resolve

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/doubt"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/state"
)

// A server that is down for maintenance may answer every name with one page, and status 200. That must not replace a single file.

// takesAnyPage reports whether a hash will judge the file, or the operator has.
func (t Terms) takesAnyPage() bool {
	return t.Checksums[""].Algorithm() != "" || t.Allow.Has(doubt.WebPage)
}

// largestPage is more than a maintenance page takes.
const largestPage = 1 << 20

// CheckNoFallback is checkNoFallback for a listing that no look has made.
func CheckNoFallback(ctx context.Context, src source.Source, files dataset.List) (err error) {
	l := Listing{Files: files}
	if !l.single() || files.Size(0) > largestPage {
		return nil
	} else if l.SealFile, err = sealNext(ctx, src); err != nil {
		return ctx.Err() // a server that fails on that name does not give one page for all
	}
	return l.checkNoFallback(ctx, src)
}

// ErrFallback is the source.ErrUnsupported of a file that is served for every name.
var ErrFallback = fmt.Errorf("%w: it serves this same small file in the seal's place too, as it would a maintenance page for every name", source.ErrUnsupported)

// checkNoFallback refuses a single file that is small, and is also what the server gives for another name. It is not
// if the two are redirected to one, or a query chooses the file.
func (l *Listing) checkNoFallback(ctx context.Context, src source.Source) error {
	if !l.single() || l.trailer != (dataset.Hash{}) {
		return nil
	}
	f, other := l.Files.At(0), l.SealFile
	if f.Size > largestPage || other.Size != f.Size || other.Version != f.Version || other.Object != f.Object+seal.Suffix {
		return nil
	}
	src = src.With(source.StatOptions{AsServed: true}) // --canonical hides a redirect or a query
	served, err := src.Stat(ctx, "")
	if err != nil {
		return err
	}
	beside, err := sealNext(ctx, src)
	if err != nil || beside.Seal && served.Version == f.Version && beside.Object != served.Object+seal.Suffix {
		return err
	}
	return doubt.WebPage.Refuse(fmt.Errorf("%w; try again later, or give its hash with --sha256", ErrFallback))
}

// namesNote has a single file's address and, on a second line, the version that it had when its server
// last told names apart. That line is empty, and stays so, once a file has been taken from one that did not.
var namesNote = state.Bytes(state.Names)

// checkNoNewFallback refuses a new version that is served for every name, by a server that used to tell names apart.
// A sound server may never have done so, which is why a peer with no such memory cannot refuse it.
func (l *Listing) checkNoNewFallback(ctx context.Context, src source.Source, t Terms, out string) error {
	if l.address == "" {
		return nil
	}
	note, err := namesNote.ReadIfAny(out)
	last, known := strings.CutPrefix(string(note), l.address+"\n")
	if err != nil || known && last == "" {
		return nil
	}
	f := l.Files.At(0)
	same := func(other dataset.File) bool { return other.Version == f.Version && other.Size == f.Size }
	version := f.Version
	if same(l.SealFile) {
		renewed := known && last != f.Version
		suspect := renewed && !t.takesAnyPage()
		switch other, err := askStranger(ctx, src, f, suspect); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errMovedOn):
			return err
		case same(other) && suspect:
			return doubt.WebPage.Refuse(fmt.Errorf("%w: it has begun to serve one new file for every name, as it would a maintenance page; "+
				"try again later, or give its hash with --sha256", source.ErrUnsupported))
		case same(other), renewed && t.Allow.Has(doubt.WebPage) && err != nil && !source.Fatal(err):
			version = ""
		case err != nil && !source.Fatal(err):
			return nil
		}
	}
	if !known || last != version {
		_ = namesNote.Write(out, []byte(l.address+"\n"+version)) // or else it is as a new peer
	}
	return nil
}

var errMovedOn = errors.New("what may have been a maintenance page is no longer served")

// askStranger asks for a name that should not be there. A sound server may always hang up on such names,
// so it outlasts a failure only if f is suspect, and only while f is served.
func askStranger(ctx context.Context, src source.Source, f dataset.File, suspect bool) (other dataset.File, err error) {
	if !suspect {
		return source.FollowUp(ctx, func() (dataset.File, error) { return src.Stat(ctx, source.Stranger) })
	}
	_ = source.Retry(ctx, source.OnRetry(ctx), func() error { // it ends with err or ctx
		other, err = source.Insist(ctx, func() (other dataset.File, err error) {
			if other, err = src.Stat(ctx, source.Stranger); err != nil {
				err = doubt.WebPage.Refuse(fmt.Errorf("%w, so the new file may be a maintenance page", err))
			}
			return other, err
		})
		if err == nil || source.Fatal(err) {
			return nil
		}
		now, failure := source.Insist(ctx, func() (dataset.File, error) { return src.Stat(ctx, "") })
		if source.Fatal(failure) || failure == nil && now.Version != f.Version {
			err = errMovedOn
			return nil
		}
		return err
	})
	return other, err
}

// checkWebPages refuses a web page under a name that is not a page's, unless a seal or a hash will judge its bytes.
func (l *Listing) checkWebPages(sums map[string]dataset.Checksum, t Terms) error {
	for f := range l.Files.Values() {
		if f.WebPage && f.Size > 0 && !sums[f.Name].Trusted() && (l.Seal == nil || !t.usesSeal()) && !t.Allow.Has(doubt.WebPage) {
			return doubt.WebPage.Refuse(fmt.Errorf("%w: it serves %s as a web page, as it would during maintenance; try again later, or "+
				"give its hash with --sha256 or --checksums", source.ErrUnsupported, f.Object))
		}
	}
	l.Files = l.Files.Edit(func(_ int, f *dataset.File) { f.WebPage = false }) // so that the job's files are as its record has them
	return nil
}

// findCached notes the files whose versions rest on answers that a cache may have given, unless a hash or a seal will judge their bytes.
// A seal beside the data decides the release, so it is always noted, by way of the first of its files.
func (l *Listing) findCached(src source.Source, sums map[string]dataset.Checksum, t Terms) {
	sealed := l.Seal != nil && t.usesSeal()
	if sealed && t.Manifests.HasSeal() || t.Allow.Has(doubt.Mirror) || !sealed && CheckUnsealed(*l, t) != nil { // a job that will be refused is worth no request
		return
	}
	if !sealed {
		l.cached = source.Cached(src, l.Files, func(name string) bool { return !sums[name].Trusted() })
	} else if i := l.Files.IndexFunc(func(f dataset.File) bool { return f.Mode.IsRegular() }); i >= 0 && source.MayBeCached(src) {
		l.cached = []dataset.File{l.Files.At(i)}
	}
	l.Heads += len(l.cached)
}

// checkCaches asks past any cache about the files that findCached has noted, or about the seal that fits them, as a cache may have kept both.
// A seal allows no mix of versions, so its plain answer counts if the server gives no other.
func (l *Listing) checkCaches(ctx context.Context, src source.Source, t Terms) error {
	if len(l.cached) == 0 || l.Seal == nil || !t.usesSeal() {
		return source.CheckCaches(ctx, src, l.cached, "give --seal")
	}
	past := src.With(source.StatOptions{PastCaches: true})
	var now dataset.File
	err := source.Retry(ctx, source.OnRetry(ctx), func() (err error) {
		if now, err = sealNext(ctx, past); err == nil && !now.Seal { // a server that minds the query finds no file either
			_, err = statNext(ctx, past, l.cached[0].Name)
		}
		return err
	})
	if err != nil || now.Version == l.SealFile.Version {
		return ctx.Err()
	} else if plain, err := sealNext(ctx, src); err != nil || plain != l.SealFile {
		return source.ErrUnsteady
	} else if now.Size == l.SealFile.Size && !anyCached(src, dataset.ListOf([]dataset.File{l.SealFile})) && l.someServerHasSeal(ctx, past) {
		return nil
	}
	return doubt.Mirror.Refuse(fmt.Errorf("%w: a cache serves a seal that the vault no longer has; run again once the cache has caught up, or give the seal's URL with --seal", source.ErrChanged))
}

// balancerTries is how often a seal is asked for past the cache, in the hope of reaching the server that gave it.
const balancerTries = 24

// someServerHasSeal reports whether the vault itself still gives the seal's version. A balancer may choose by the query,
// and each of its servers may have the seal under an ETag of its own. A cache would fetch the seal for each try, so this is only for answers that show no sign of one.
func (l *Listing) someServerHasSeal(ctx context.Context, past source.Source) bool {
	for range balancerTries {
		if now, err := sealNext(ctx, past); err != nil || now.Version == l.SealFile.Version {
			return err == nil
		}
	}
	return false
}

// checkMirrors refuses a file that a mirror may serve in an older version than the vault lists, unless a seal or a hash will judge its bytes.
func (l *Listing) checkMirrors(sums map[string]dataset.Checksum, t Terms) error {
	if l.Seal != nil && t.usesSeal() || t.Allow.Has(doubt.Mirror) {
		return nil
	}
	mayLag := slices.DeleteFunc(slices.Clone(l.mayLag), func(name string) bool { // a list need have no line for a file that nothing shows to have bytes
		f, _ := dataset.Find(l.Files, name)
		return f.Size == 0 && len(sums) > 0
	})
	empty := slices.Sorted(slices.Values(l.empty))
	lagging := slices.DeleteFunc(slices.Clone(l.lagging), func(name string) bool {
		_, found := slices.BinarySearch(empty, name)
		return found && len(sums) > 0
	})
	return source.CheckMirrors(source.Listing{Lagging: lagging, MayLag: mayLag}, func(name string) bool {
		_, selected := dataset.Find(l.Files, name)
		return selected && !sums[name].Trusted()
	}, "give --seal or --checksums")
}
