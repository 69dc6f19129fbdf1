package repo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/source/backend"
)

const (
	maxPointerBytes = 64 << 10
	maxListBytes    = 256 << 20
)

// pointerLife is how long a version that is only a time and a size may vouch for the pointer, in checks that nothing has prompted.
const pointerLife = time.Hour

// URL returns a repository's URL as that of a tree, whether or not it was given with the final "/".
func URL(rawURL string) string {
	base, query := rawURL, ""
	if at := strings.IndexByte(rawURL, '?'); at >= 0 && strings.HasPrefix(rawURL, "http") && strings.Contains(rawURL[:at], "://") {
		base, query = rawURL[:at], rawURL[at:]
	}
	return strings.TrimSuffix(base, "/") + "/" + query
}

// A Reader reads a repository, and never lists it. Like those of a source, its methods make one attempt, so call them through source.Retry.
type Reader struct {
	// Vault is the tree at the repository's URL.
	Vault source.Source
	// Admit, if not nil, is given each pointer that the vault serves, and returns the one to go by.
	Admit func(served *Pointer) (*Pointer, error)

	last, lastList *source.Document // the pointer and the list, as they were last read. Only a Reader from Follow has them
	byName         bool             // it seeks a release by its name, which never stands for other content, so a pointer of any age will do
}

// Pointer returns the pointer, from past any cache. Its error is ErrNoRepository if there is none.
// A Reader from Follow pays for no chunk while the vault shows that the pointer has not changed.
func (r Reader) Pointer(ctx context.Context) (*Pointer, error) {
	b, err := ReadIntact(func(again bool) ([]byte, error) { return r.readPointer(backend.Fresh(ctx), again) })
	if r.byName && (errors.Is(err, source.ErrUnsteady) || source.Fatal(err) && !source.Absent(err)) {
		if cached, failure := ReadIntact(func(bool) ([]byte, error) { return r.whole(ctx, PointerName, maxPointerBytes) }); failure == nil {
			b, err = cached, nil
		}
	}
	if source.Absent(err) {
		return nil, fmt.Errorf("%w, as it has no %s; check the URL, or make one with 'mete publish'", ErrNoRepository, PointerName)
	} else if err != nil {
		return nil, err
	}
	p, err := ParsePointer(b)
	if err != nil || r.Admit == nil {
		return p, err
	}
	return r.Admit(p)
}

func (r Reader) readPointer(ctx context.Context, again bool) ([]byte, error) {
	if r.last == nil {
		return r.whole(ctx, PointerName, maxPointerBytes)
	} else if again {
		if text := r.last.Confirmed(); text != nil {
			return readAll(text, nil)
		}
		r.last.Suspect()
	}
	return readAll(r.last.Fetch(ctx, maxPointerBytes))
}

func (r Reader) readList(ctx context.Context, key Key) ([]byte, error) {
	limit := min(key.Size(), maxListBytes)
	if r.lastList == nil {
		return r.whole(ctx, string(key), limit)
	}
	b, err := readAll(r.lastList.FetchObject(ctx, string(key), limit))
	if err == nil && key.Verify(b) != nil {
		r.lastList.Drop()
	}
	return b, err
}

func readAll(text io.ReadCloser, err error) ([]byte, error) {
	if errors.Is(err, source.ErrChanged) { // as in whole
		return nil, errReplaced
	} else if errors.Is(err, source.ErrTooLong) {
		return nil, nil // which fails to parse
	} else if err != nil {
		return nil, err
	}
	defer text.Close()
	return io.ReadAll(text)
}

// Doubt makes the next call of Pointer read the bytes, unless their version proves them unchanged. A time and a size will then not do.
func (r Reader) Doubt() {
	if r.last != nil {
		r.last.Forget()
	}
}

// Documents returns the pointer's file and the list's, for those who count their reads. They are nil unless the Reader is from Follow.
func (r Reader) Documents() (pointer, list *source.Document) { return r.last, r.lastList }

// List reads the list of releases that a pointer leads to.
func (r Reader) List(ctx context.Context, p *Pointer) (*List, error) {
	if p.List == "" {
		return new(List), nil
	}
	b, err := r.readList(ctx, p.List)
	if source.Absent(err) || source.Forbidden(err) { // a bucket that cannot be listed denies what it lacks
		if now, again := r.Pointer(ctx); again != nil {
			return nil, again
		} else if now.List != p.List {
			return nil, errReplaced
		} else if source.Absent(err) {
			err = fmt.Errorf("%w, or a cache has kept an old %s: the list %s is missing; %s", ErrDamaged, PointerName, p.List, RestoreAdvice)
		}
	}
	if err != nil {
		return nil, err
	}
	return ParseList(p.List, b)
}

// errReplaced may pass, for a caller that reads the pointer again.
var errReplaced = errors.New("the repository changed while it was being read")

// Find returns the release with this name, or the current one for Current. Its error is ErrNoRelease if there is none.
// It reads the list only for a release that the pointer does not name. Another attempt needs a newer pointer.
func (r Reader) Find(ctx context.Context, p *Pointer, name string) (Release, error) {
	for _, named := range p.Named() {
		if named.Name == name || name == Current && named == p.Current {
			return *named, nil
		}
	}
	if name == Current {
		return Release{}, fmt.Errorf("%w: none is current yet; choose one with 'mete release URL NAME'", ErrNoRelease)
	}
	l, err := r.List(ctx, p)
	if err != nil {
		return Release{}, err
	}
	return l.Find(name)
}

func (r Reader) whole(ctx context.Context, name string, limit int64) (_ []byte, err error) {
	defer func() {
		if errors.Is(err, source.ErrChanged) { // as in a folder whose pointer is replaced in mid-read
			err = errReplaced
		}
	}()
	body, err := r.Vault.Open(ctx, dataset.File{Name: name}, 0, backend.WholeFile)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	b, err := io.ReadAll(io.LimitReader(body, limit+1)) // what is too long fails to parse
	if err != nil {
		return nil, fmt.Errorf("%s: the answer was cut off: %w", name, err)
	}
	return b, nil
}

// Source returns a release as a source whose seal names its files. It never reads the pointer. See resolve.Terms.ForRelease.
func (r Reader) Source(release Release) source.Source {
	s := &releaseSource{Reader: r, name: release.Name}
	s.release.Store(&release)
	return s
}

// Follow is Source for the release with a name, which is looked up when its seal is first asked for.
// For Current it checks the pointer each time, so that a move shows as a new seal.
func (r Reader) Follow(name string) source.Source {
	r.byName = name != Current
	r.last, r.lastList = source.DocumentIn(r.Vault, PointerName, pointerLife), source.DocumentIn(r.Vault, "the list of releases", 0)
	return &releaseSource{Reader: r, name: name}
}

// A releaseSource turns reads of a release's files into reads of the objects that hold them.
type releaseSource struct {
	Reader
	name string

	release  atomic.Pointer[Release] // nil until it has been found
	complete sync.Map                // has the Key of each object that the vault has said to be of its full size
}

func (s *releaseSource) find(ctx context.Context) (*Release, error) {
	if known := s.release.Load(); known != nil && s.name != Current {
		return known, nil
	}
	p, err := s.Pointer(ctx)
	if err != nil {
		return nil, err
	}
	found, err := s.Find(ctx, p, s.name)
	if err != nil {
		return nil, err
	}
	s.release.Store(&found)
	return &found, nil
}

func (s *releaseSource) Seal(ctx context.Context) (dataset.File, bool, error) {
	r, err := s.find(ctx)
	if err != nil {
		return dataset.File{}, false, err
	}
	return dataset.File{Name: seal.TreeName, Seal: true, Size: r.Seal.Size(), Object: Place{Key: r.Seal}.String(), Version: seal.VersionOf(string(r.Seal))}, true, nil
}

// Open needs no version, since an object never changes.
func (s *releaseSource) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	at, err := ParsePlace(f.Object, f.Size)
	if err != nil {
		return nil, backend.Mark(err, backend.ErrNotSent)
	}
	answer, err := s.Vault.Open(ctx, dataset.File{Name: string(at.Key), Size: at.Key.Size()}, at.Offset+off, n)
	pastEnd := at.Offset+off >= at.Key.Size()
	if showsLoss(err, pastEnd) {
		return nil, lostObject{f.Name, at.Key, err}
	} else if pastEnd && errors.Is(err, source.ErrChanged) && s.isCutShort(ctx, at.Key, err) {
		return nil, lostObject{f.Name, at.Key, backend.ErrNotSent} // it has no byte there to bill
	} else if err != nil {
		return nil, err
	}
	answer.Immutable = true
	return answer, nil
}

// showsLoss reports whether a read has failed because its object is missing or has the wrong size.
// A server refuses a read past the end of a sound object too. Only a folder, which is sent no request, never does.
func showsLoss(err error, pastEnd bool) bool {
	if pastEnd && !errors.Is(err, backend.ErrNotSent) {
		return backend.RefusedWith(err, http.StatusNotFound) || backend.RefusedWith(err, http.StatusGone)
	}
	return errors.Is(err, source.ErrChanged) || source.Absent(err)
}

// isCutShort follows the refusal of a read past an object's end. Most servers state the size in that, and the others are asked once.
func (s *releaseSource) isCutShort(ctx context.Context, key Key, refusal error) bool {
	if r, ok := errors.AsType[*backend.Refusal](refusal); ok {
		if size, err := strconv.ParseInt(strings.TrimPrefix(r.Range, "bytes */"), 10, 64); err == nil && size >= key.Size() {
			return false
		}
	}
	if _, whole := s.complete.Load(key); whole {
		return false
	}
	f, err := s.Vault.Stat(ctx, string(key))
	if err == nil && f.Size >= key.Size() {
		s.complete.Store(key, true)
	}
	return err == nil && f.Size < key.Size()
}

// A lostObject is ErrNoRelease. It hides that its cause is a source.ErrChanged, since no upload is under way that could be waited for.
type lostObject struct {
	file  string
	key   Key
	cause error
}

func (e lostObject) Error() string {
	return fmt.Sprintf("the repository lacks %s, which holds %q; the release has been forgotten, or the repository is damaged or only partly copied", e.key, e.file)
}

func (e lostObject) Unwrap() []error {
	if backend.Unbilled(e.cause) {
		return []error{ErrNoRelease, backend.ErrNotSent}
	}
	return []error{ErrNoRelease}
}

func (s *releaseSource) Traits() source.Traits {
	t := s.Vault.Traits() // the modes of the repository's own folders say nothing about a release's
	return source.Traits{Tree: true, Address: t.Address, Endpoint: t.Endpoint, Origin: t.Origin, Protected: t.Protected, ClockAhead: t.ClockAhead, PresentAhead: t.PresentAhead}
}

func (s *releaseSource) Ahead() time.Duration { return s.Vault.Ahead() }

func (s *releaseSource) With(source.StatOptions) source.Source { return s }

var errOnlySealed = backend.Mark(errors.New("only its seal says what a release holds, so it can be synced only under the rules seal and direct"), source.ErrUnsupported)

func (s *releaseSource) List(context.Context) (source.Listing, error) {
	return source.Listing{}, errOnlySealed
}

func (s *releaseSource) Peek(context.Context, source.Page) (dataset.Hash, error) {
	return dataset.Hash{}, errOnlySealed
}

func (s *releaseSource) Stat(context.Context, string) (dataset.File, error) {
	return dataset.File{}, errOnlySealed
}

// Of returns the repository behind a source that Source or Follow made, and the name that the source was given.
func Of(src source.Source) (r Reader, name string, ok bool) {
	if s, ok := src.(*releaseSource); ok {
		return s.Reader, s.name, true
	}
	return Reader{}, "", false
}
