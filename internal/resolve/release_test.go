package resolve

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
)

// A curtVault hangs up on a Stat of anything but its single file.
type curtVault struct {
	source.Source
	now   func() (source.Listing, dataset.File) // and what is in the seal's place
	seal  []byte
	reads int
}

func (v *curtVault) With(source.StatOptions) source.Source { return v }

func (v *curtVault) Ahead() time.Duration { return 0 }

func (v *curtVault) Traits() source.Traits { return source.Traits{} }

func (v *curtVault) List(context.Context) (source.Listing, error) {
	l, _ := v.now()
	return l, nil
}

func (v *curtVault) Seal(context.Context) (dataset.File, bool, error) {
	_, f := v.now()
	return f, f.Seal, nil
}

func (v *curtVault) Stat(_ context.Context, name string) (dataset.File, error) {
	if l, _ := v.now(); name == "" {
		return l.Files[0], nil
	}
	return dataset.File{}, io.EOF
}

func (v *curtVault) Open(_ context.Context, _ dataset.File, off, n int64) (*source.Answer, error) {
	v.reads++
	return source.Local(io.NopCloser(bytes.NewReader(v.seal[off : off+n]))), nil
}

// look makes n looks for one output, an hour apart on the fake clock, and returns the last.
func (v *curtVault) find(t *testing.T, n int) (l Listing) {
	out := filepath.Join(t.TempDir(), "out")
	lock, err := state.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
	defer cancel()
	for range n {
		if l, err = Release(ctx, v, Terms{ChunkSize: 1000}, out, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
	}
	return l
}

func TestALookThatWaitsOnAMaintenancePageSeesItGo(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		began := time.Now()
		v := &curtVault{seal: []byte("soon"), now: func() (source.Listing, dataset.File) {
			f, beside := dataset.File{Object: "/ref", Size: 4, Version: `"old"`}, dataset.File{}
			if age := time.Since(began); age > 2*time.Hour {
				f.Version = `"new"`
			} else if age > time.Minute {
				f.Object, f.Version = "/down", `"page"`
				beside, beside.Seal = f, true
			}
			return source.Listing{Files: []dataset.File{f}, Address: "vault/ref"}, beside
		}}
		if l := v.find(t, 2); l.Files.At(0).Version != `"new"` || v.reads > 2 {
			t.Errorf("it found %+v, for %d reads", l.Files, v.reads)
		}
	})
}

func TestALookThatWaitsPastCachesSeesTheSealCome(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		files := []dataset.File{{Name: "a", Object: "/a", Version: `"1"`}}
		var whole bytes.Buffer
		if err := seal.Write(&whole, seal.Subject{Listed: files, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		v := &curtVault{seal: whole.Bytes(), now: func() (_ source.Listing, beside dataset.File) {
			if time.Since(began) > time.Hour {
				beside = dataset.File{Name: seal.TreeName, Seal: true, Size: int64(whole.Len()), Version: `"seal"`}
			}
			return source.Listing{Files: files, Gaps: []string{"it hides names"}, PastCaches: true}, beside
		}}
		if l := v.find(t, 1); l.Seal == nil {
			t.Errorf("it found no seal: %q", l.Warnings)
		}
	})
}

func TestALookThatWaitsPastCachesSeesTheRestOfAnUpload(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		files := func(version string) []dataset.File {
			return []dataset.File{{Name: "a", Object: "/a", Version: version}}
		}
		var whole bytes.Buffer
		if err := seal.Write(&whole, seal.Subject{Listed: files(`"2"`), ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		v := &curtVault{seal: whole.Bytes(), now: func() (l source.Listing, beside dataset.File) {
			l = source.Listing{Files: files(`"1"`), Gaps: []string{"it hides names"}, PastCaches: true}
			if time.Since(began) > time.Hour {
				l.Files, beside = files(`"2"`), dataset.File{Name: seal.TreeName, Seal: true, Size: int64(whole.Len()), Version: `"seal"`}
			}
			return l, beside
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		if l, err := Preview(ctx, v, Terms{ChunkSize: 1000}, slog.New(slog.DiscardHandler)); err != nil || l.Seal == nil {
			t.Fatalf("it found no seal: %v", err)
		}
	})
}
