package lab

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mete/internal/vault"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// An actor plays a peer's part by hand, in front of a real witness and on a real disk.
type actor struct{ *peer }

func newActor(t *testing.T, files int) actor {
	truth := must(newTruth(Vault{Bytes: 1000, Files: files, ChunkSize: 100}, 1))
	p := &peer{dir: filepath.Join(t.TempDir(), "p0")}
	p.witness = newWitness(truth, filepath.Join(p.dir, "archive"), map[string]bool{"liar": true})
	return actor{p}
}

func (a actor) say(format string, args ...any) { a.witness.heard(fmt.Appendf(nil, format, args...)) }
func (a actor) save(from, to int64)            { a.say(`{"event":"saved","ranges":[[%d,%d]]}`, from, to) }
func (a actor) done()                          { a.save(0, a.witness.truth.chunks); a.say(`{"event":"done"}`) }
func (a actor) finish()                        { a.write(false); a.done() }
func (a actor) restart()                       { a.witness.started() }

// write puts the output in place, with one bit of its first file wrong if asked.
func (a actor) write(wrong bool) {
	for i, f := range a.witness.truth.files {
		data := must(io.ReadAll(must(vault.Read(a.witness.truth.data, f))))
		if wrong && i == 0 {
			data[len(data)/2] ^= 1
		}
		path := filepath.Join(a.witness.output, f.Name)
		check(os.MkdirAll(filepath.Dir(path), 0o755))
		check(os.WriteFile(path+".new", data, 0o644))
		check(os.Rename(path+".new", path))
	}
}

func TestWitnessCatchesPlantedViolations(t *testing.T) {
	random := func() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }
	for _, c := range []struct {
		name   string
		act    func(a actor)
		direct bool
		want   []Promise
	}{
		{name: "a clean run", act: func(a actor) {
			a.witness.billed(3)
			a.say(`{"event":"convicted","peer":"liar","reason":"forgery"}`)
			a.say(`{"event":"something new","peer":7}`)
			a.finish()
			a.witness.exited(0, "")
		}},
		{name: "one wrong bit", want: []Promise{ExactCopy}, act: func(a actor) { a.write(true); a.done() }},
		{name: "done before the output", want: []Promise{ExactCopy}, act: func(a actor) { a.done(); a.write(false) }},
		{name: "put right after done", want: []Promise{OutputFinal}, act: func(a actor) {
			a.write(true)
			a.done()
			a.write(false)
		}},
		{name: "touched after done and a restart", want: []Promise{OutputFinal}, act: func(a actor) {
			a.finish()
			a.restart()
			path := filepath.Join(a.witness.output, a.witness.truth.files[0].Name)
			check(os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
			a.done()
		}},
		{name: "wrong bytes shown without done", want: []Promise{ExactCopy, Finishes}, act: func(a actor) { a.write(true) }},
		{name: "wrong bytes, and then a wipe", want: []Promise{ExactCopy}, act: func(a actor) {
			a.write(true)
			a.done()
			check(a.wipe())
			a.finish()
		}},
		{name: "stuck after a restart", want: []Promise{Finishes}, act: func(a actor) { a.finish(); a.restart() }},
		{name: "a saved chunk read two restarts later", want: []Promise{KeepsSaved}, act: func(a actor) {
			a.save(2, 4)
			a.restart()
			a.restart()
			a.witness.billed(3)
			a.finish()
		}},
		{name: "unsaved and wiped chunks read again", act: func(a actor) {
			a.save(2, 4)
			a.restart()
			a.witness.billed(4)
			check(a.wipe())
			a.restart()
			a.witness.billed(3)
			a.finish()
		}},
		{name: "a chunk that the old disk lacks", act: func(a actor) { a.goBack(); a.witness.billed(2); a.finish() }},
		{name: "a chunk that the old disk has", want: []Promise{KeepsSaved}, act: func(a actor) { a.goBack(); a.witness.billed(1); a.finish() }},
		{name: "rot repaired", act: func(a actor) {
			a.finish()
			check(a.damage(random(), flipBits))
			a.restart()
			a.finish()
		}},
		{name: "rot unnoticed", want: []Promise{ExactCopy}, act: func(a actor) {
			a.finish()
			check(a.damage(random(), flipBits))
			a.restart()
			a.done()
		}},
		{name: "truncation unnoticed", want: []Promise{ExactCopy}, act: func(a actor) {
			a.finish()
			check(a.damage(random(), cutShort))
			a.restart()
			a.done()
		}},
		{name: "saved only by an earlier process", want: []Promise{ReportsSaved}, act: func(a actor) {
			a.save(0, 1)
			a.restart()
			a.write(false)
			a.save(1, 1<<40)
			a.say(`{"event":"done"}`)
		}},
		{name: "an honest peer convicted", want: []Promise{ConvictsLiars}, act: func(a actor) {
			a.say(`{"event":"convicted","peer":"p1"}`)
			a.finish()
		}},
		{name: "failure after done", want: []Promise{StaysUp}, act: func(a actor) { a.finish(); a.witness.exited(1, "") }},
		{name: "chatter", want: []Promise{SpeaksJSON}, act: func(a actor) { a.say("hello"); a.finish() }},
		{name: "direct, but one chunk from a peer", direct: true, want: []Promise{ReadsDirectly}, act: func(a actor) {
			for chunk := range a.witness.truth.chunks {
				a.witness.billed(max(chunk, 1))
			}
			a.finish()
		}},
	} {
		for _, files := range []int{0, 3} {
			t.Run(fmt.Sprintf("%s/%d files", c.name, max(files, 1)), func(t *testing.T) {
				a := newActor(t, files)
				c.act(a)
				a.witness.close(true, c.direct)
				seen := a.witness.testify()
				var got []Promise
				for _, b := range seen.breaches {
					got = append(got, b.Promise)
				}
				if !slices.Equal(got, c.want) || c.want == nil && !seen.exact {
					t.Errorf("found %q, exact %v; want %q", seen.breaches, seen.exact, c.want)
				}
			})
		}
	}
}

// goBack saves four chunks, and restarts on a disk from when it had the first two.
func (a actor) goBack() {
	a.save(0, 2)
	check(a.takeSnapshot())
	a.save(2, 4)
	check(a.restore())
	a.restart()
}

func TestRestoreBringsBackTheOldFiles(t *testing.T) {
	a := newActor(t, 3)
	a.write(false)
	check(a.takeSnapshot())
	a.write(true)
	newer := filepath.Join(a.dir, "newer")
	check(os.WriteFile(newer, nil, 0o644))
	check(a.restore())
	if _, err := os.Stat(newer); err == nil {
		t.Error("a newer file survived")
	}
	if err := a.witness.truth.compare(a.witness.output); err != nil {
		t.Error(err)
	}
}
