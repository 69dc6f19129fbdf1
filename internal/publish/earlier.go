package publish

// This file has what a publish takes from a release that is listed already. A new release follows the last one. A release whose
// name is listed is only pointed at or repaired, and a repair changes only where its bytes lie.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"mete/internal/dataset"
	"mete/internal/doubt"
	"mete/internal/repo"
	"mete/internal/seal"
	"mete/internal/source/backend"
)

// An earlier is the listed release of the name that is being published, or else the last release. It is zero in an empty repository.
type earlier struct {
	repo.Release
	sealed []byte
	damage error // why there is no seal
	before *seal.Before
	inUse  *seal.Before // see readInUse
	mounts []string

	// The rest is only for the release of the same name.
	isSame    bool
	pieceSize int            // 0 if its seal is lost
	files     []dataset.File // for their times, in order of name
}

// readEarlier also returns the state that has that release, which is s unless another command has come between.
func (r *Repository) readEarlier(ctx context.Context, s *state, name string) (*state, earlier, error) {
	for {
		e, err := r.readEarlierOf(ctx, s, name)
		if err != errOvertaken {
			return s, e, err
		} else if s, err = r.load(ctx); err != nil {
			return nil, e, err
		}
	}
}

func (r *Repository) readEarlierOf(ctx context.Context, s *state, name string) (e earlier, err error) {
	releases := s.list.Releases
	if len(releases) == 0 {
		return e, nil
	}
	at := slices.IndexFunc(releases, named(name))
	if e.isSame = at >= 0; !e.isSame {
		at = len(releases) - 1
	}
	e.Release = releases[at]
	e.sealed, err = r.readMeta(ctx, s, e.Seal)
	switch {
	case errors.Is(err, repo.ErrDamaged):
		if e.sealed, e.damage = nil, err; at == len(releases)-1 {
			e.mounts = s.list.Mounts
		}
		if e.isSame {
			e.files, err = r.readTimes(ctx, s, e.Release)
			return e, err
		}
		return e, nil
	case err != nil:
		return e, err
	case e.isSame:
		own, err := seal.ParseLast(e.sealed)
		if err != nil {
			return e, err
		}
		e.before, e.pieceSize, e.files = own.Before, own.PieceSize(), own.Files()
	default:
		e.before, _ = seal.ParseBefore(e.sealed) // or else the next release only lacks a history
		e.inUse = r.readInUse(ctx, s)
	}
	e.mounts, _ = seal.MountsOf(e.sealed) // which fails only where the rest has
	return e, nil
}

// mostUnused bounds the releases since the current one for which readInUse is worth its cost: each file that differs from the current release is read again.
const mostUnused = 8

// readInUse returns the seal of the current release, if later ones have been rolled back or never switched to. Nodes then get hints that lead straight from it.
func (r *Repository) readInUse(ctx context.Context, s *state) (inUse *seal.Before) {
	releases := s.list.Releases
	if s.Current != nil && slices.ContainsFunc(releases[max(len(releases)-1-mostUnused, 0):len(releases)-1], named(s.Current.Name)) {
		if sealed, err := r.readMeta(ctx, s, s.Current.Seal); err == nil { // without it they only read more
			inUse, _ = seal.ParseBefore(sealed)
		}
	}
	return inUse
}

// readTimes returns the entries of a release's index, with their times to the second.
func (r *Repository) readTimes(ctx context.Context, s *state, release repo.Release) (files []dataset.File, err error) {
	b, err := r.readMeta(ctx, s, release.Index)
	if err == nil {
		err = scanIndex(release.Index, b, func(e indexEntry) {
			if name := unescaper.Replace(string(e.path)); name != "." {
				files = append(files, dataset.File{Name: name, ModTime: e.seconds * int64(time.Second)})
			}
		})
	}
	if errors.Is(err, repo.ErrDamaged) {
		r.Log.Warn("the release's seal and index are both lost, so its files get the times that they have in the folder", "err", err)
		return nil, nil
	}
	return files, err
}

// follow gives a tree its earlier release, and refuses the tree if it lacks files of that one because their disk is away. Every node would delete them.
func (t *tree) follow(e earlier, o Options) (err error) {
	t.subject.Tracking = &seal.Tracking{Before: e.before, InUse: e.inUse}
	if e.isSame && (e.sealed != nil || e.mounts != nil) {
		t.subject.Mounts = e.mounts
	} else if !e.isSame && !o.Allow.Has(doubt.Unmounted) {
		err = t.checkDisks(e)
	}
	t.earlier, t.earlier.sealed = e, nil
	return err
}

func (t *tree) checkDisks(e earlier) error {
	var away string
	if i := slices.IndexFunc(e.mounts, func(folder string) bool { return !slices.Contains(t.subject.Mounts, folder) }); i >= 0 {
		away = e.mounts[i]
	}
	if e.sealed != nil && (len(t.folder.Dead) > 0 || !slices.Equal(e.mounts, t.subject.Mounts)) { // it takes time to decode
		last, err := seal.ParseLast(e.sealed)
		if err != nil {
			return err
		} else if i := slices.IndexFunc(t.folder.Dead, last.Followed); i >= 0 {
			return doubt.Unmounted.Refuse(fmt.Errorf("the link %q now leads to nothing, and the last release has what it led to; mount its disk", t.folder.Dead[i]))
		}
		away = last.Unmounted(t.subject)
	}
	if away != "" {
		return doubt.Unmounted.Refuse(fmt.Errorf("files are missing below %q, where a file system is no longer mounted, or is now empty; mount it", away))
	}
	return nil
}

// keepTimes gives the files of a tree that has been hashed the times with which its name was published, if it was.
func (t *tree) keepTimes() {
	if t.earlier.files == nil {
		return
	}
	t.Files = slices.Clone(t.Files) // the folder's own are compared with a second scan
	for i, f := range t.Files {
		if was, ok := dataset.Find(t.earlier.files, f.Name); ok && (t.earlier.damage == nil || was.ModTime/1e9 != f.ModTime/1e9) {
			t.Files[i].ModTime = was.ModTime
		}
	}
	t.earlier.files = nil
}

// defaultPeers is the size of the fleet that a new repository cuts its pieces for.
const defaultPeers = 1000

func (o Options) givesCut() bool { return o.Peers > 0 || o.ChunkSize > 0 || o.PieceSize > 0 }

// chooseCut keeps the size of the pieces if it can, so that nodes find them in the release that they have. last is the repository's cut.
func (t *tree) chooseCut(o Options, last repo.Cut) repo.Cut {
	own := t.earlier.pieceSize
	if own > 0 { // a seal does not have its chunk size, but its pieces are whole chunks
		sizes := []int{cmp.Or(last.ChunkSize, dataset.DefaultChunkSize), dataset.DefaultChunkSize, min(own, dataset.HugePiece), 1}
		last.PieceSize, last.ChunkSize = own, sizes[slices.IndexFunc(sizes, func(size int) bool { return own%size == 0 })]
	}
	cut := repo.Cut{Peers: cmp.Or(o.Peers, last.Peers, defaultPeers), ChunkSize: cmp.Or(o.ChunkSize, last.ChunkSize, dataset.DefaultChunkSize)}
	switch chunk := cut.ChunkSize; {
	case o.PieceSize > 0:
		cut.PieceSize = max(o.PieceSize/chunk, 1) * chunk
	case own > 0 && o.Peers == 0 && own%chunk == 0:
		cut.PieceSize = own
	default:
		cut.PieceSize = seal.KeptPieceChunks(last.PieceSize, seal.PieceChunksFor(t.subject.Listed, cut.Peers, chunk), chunk) * chunk
	}
	return cut
}

// isCutAnew reports whether the flags give a listed release other pieces than its seal has.
func (t *tree) isCutAnew() bool {
	return t.earlier.pieceSize > 0 && t.earlier.pieceSize != t.cut.PieceSize
}

// ErrHugePieces marks the refusal of pieces or chunks that are too large for nodes.
var ErrHugePieces = errors.New("the pieces are too large")

// checkLimits refuses a release that every node would refuse for the memory that it needs. A node's job has the seal's table too.
func checkLimits(files []dataset.File, cut repo.Cut) error {
	const orElse = "or, if the nodes have the memory, set GOMEMLIMIT for them and for this command, as with GOMEMLIMIT=2GiB"
	pieces := dataset.CountChunks(files, cut.PieceSize)
	table := pieces * int64(len(dataset.Hash{}))
	bytes := table
	for _, f := range files {
		bytes += f.Size
	}
	if dataset.PiecesTooLarge(cut.PieceSize, cut.ChunkSize, bytes) {
		return backend.Mark(fmt.Errorf("nodes would refuse pieces of %s, which take a peer past 256 MiB of memory; give a --chunk-size and --piece-size of at most %d, %s",
			humanize.IBytes(uint64(cut.PieceSize)), dataset.HugePiece, orElse), ErrHugePieces)
	} else if pieces += (table + int64(cut.PieceSize) - 1) / int64(cut.PieceSize); pieces > dataset.PieceLimit {
		return fmt.Errorf("nodes would refuse %d pieces, as their limit is %d; give a larger --piece-size, or publish the folder as several repositories, %s", pieces, dataset.PieceLimit, orElse)
	}
	return nil
}
