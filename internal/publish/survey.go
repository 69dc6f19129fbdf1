package publish

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/repo"
	"mete/internal/seal"
	sourcefolder "mete/internal/source/folder"
)

// A tree is the publisher's folder, as it was when it was read.
type tree struct {
	folder  *seal.Folder
	subject seal.Subject
	cut     repo.Cut
	// earlier is the release that this one follows, or the listed one of the same name.
	earlier earlier
	// release lacks its time and its objects.
	release repo.Release
	// closedEntries calls findClosed once.
	closedEntries func() ([]*dataset.File, error)
	// The rest is nil until hash has been called. stoodStill awaits a second scan, which runs beside the planning.
	stoodStill func() error
	byContent  func() map[digest.Sum]int // awaits indexContents, which does too
	*seal.Hashed
	copied atomic.Int64 // bytes of new objects that the store has copied from older ones
}

// scan walks the folder, and reads no file.
func (r *Repository) scan(o Options) (*tree, error) {
	r.Progress.begin("scanning", 0)
	remembered := make(chan *seal.Memo, 1)
	go func() { remembered <- seal.ReadMemo(r.Memo, o.Rehash) }()
	folder, err := seal.Scan(o.Dir, seal.ScanOptions{CopyUnsafeLinks: o.CopyUnsafeLinks})
	if err != nil {
		return nil, err
	} else if folder.TopMode() == 0 {
		return nil, fmt.Errorf("%s is a file, and a release is a folder; put it in one, and publish that", o.Dir)
	}
	t := &tree{folder: folder, subject: seal.Subject{Folder: folder, TopMode: folder.TopMode(), Offline: true, Whole: true}, release: repo.Release{Name: o.Name}}
	if t.subject.Listed, err = folder.Entries(); err != nil {
		return nil, err
	}
	if unread := slices.Sorted(maps.Keys(folder.Unread)); len(unread) > 0 {
		return nil, fmt.Errorf("%q lies behind a link and cannot be read, so the release would lack it: %w", unread[0], folder.Unread[unread[0]])
	}
	var tally dataset.Tally
	for _, f := range t.subject.Listed {
		if err := tally.Count(len(f.Name)); err != nil {
			return nil, fmt.Errorf("nodes could not read this release's list of files: %w", err)
		} else if f.Mode.IsRegular() {
			t.release.Files, t.release.Bytes = t.release.Files+1, t.release.Bytes+f.Size
		}
	}
	if t.release.Files == 0 {
		return nil, fmt.Errorf("%s has no files; check that its file system is mounted", o.Dir)
	}
	t.closedEntries = sync.OnceValues(func() ([]*dataset.File, error) { return t.findClosed(o.Dir) })
	t.subject.Memo = <-remembered
	t.subject.Mounts = sourcefolder.MountsAbove(o.Dir, t.subject.Listed)
	r.warnOf(slices.DeleteFunc(slices.Clone(folder.Skipped), func(name string) bool { return dataset.HasName(t.subject.Listed, name) }),
		"some entries are left out, since they are not files, folders or links that lead to any")
	if _, err := os.Lstat(filepath.Join(o.Dir, seal.TreeName)); err == nil {
		r.Log.Warn("the folder's own seal is left out, since the release has another", "name", seal.TreeName)
	}
	r.warnOf(folder.Outward, "some links may lead out of the folder, and nodes get them as links; to publish what they lead to, add --copy-unsafe-links")
	r.warnOf(folder.Unseen, "some folders behind links lead in a circle, and are left out")
	return t, nil
}

func (r *Repository) readSeal(ctx context.Context, s *state, release repo.Release) (*seal.Last, error) {
	sealed, err := r.readMeta(ctx, s, release.Seal)
	if err != nil {
		return nil, err
	}
	return seal.ParseLast(sealed)
}

func (r *Repository) warnOf(names []string, warning string) {
	if len(names) > 0 {
		r.Log.Warn(warning, "count", len(names), "first", names[:min(len(names), 10)])
	}
}

// hash reads every file.
func (r *Repository) hash(ctx context.Context, t *tree, o Options) (err error) {
	t.subject.ChunkSize, t.subject.PieceChunks = t.cut.ChunkSize, t.cut.PieceSize/t.cut.ChunkSize
	t.subject.Tracking.Peers = t.cut.Peers
	step := r.Progress.begin("reading", t.release.Bytes)
	t.subject.Spared = func(f dataset.File) { step.Done.Add(f.Size) }
	t.Hashed, err = seal.Hash(t.subject, func(f dataset.File) (io.ReadCloser, error) {
		file, err := t.folder.Open(ctx, f.Name)
		if err != nil {
			return nil, err
		}
		return &watched{file, step}, nil
	})
	if err != nil {
		return err
	}
	t.keepTimes()
	t.stoodStill = sync.OnceValue(func() error {
		changed, err := t.folder.Changed()
		if changed {
			return fmt.Errorf("%s changed while it was being read; publish it once it is complete", o.Dir)
		}
		return err
	})
	t.byContent = sync.OnceValue(t.indexContents)
	go t.stoodStill()
	go t.byContent()
	sum := digest.Of(t.Files, func(file int) digest.Sum { return t.Sums[file] })
	t.release.Digest, t.release.Content = sum.String(), contentOf(sum, t.subject.TopMode, t.Files)
	return nil
}

// contentOf returns repo.Release.Content. A later mete must give the same, or it would refuse to publish a name again.
func contentOf(sum digest.Sum, top fs.FileMode, files []dataset.File) string {
	h := digest.NewHash()
	fmt.Fprintf(h, "%s %o\n", sum, uint32(top))
	dataset.WriteInBatches(h, files, func(b []byte, batch []dataset.File) []byte {
		for _, f := range batch {
			b = append(append(append(append(b, f.Name...), 0), f.Link.String()...), 0)
			b = append(b, f.Mode.String()...)
		}
		return b
	})
	return digest.Sum(h.Sum(nil)).String()
}

// A watched file counts what is read of it.
type watched struct {
	*seal.OpenFile
	step *Step
}

func (w *watched) Read(buf []byte) (int, error) {
	n, err := w.OpenFile.Read(buf)
	w.step.Done.Add(int64(n))
	return n, err
}
