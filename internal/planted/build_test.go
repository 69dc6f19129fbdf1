package planted

// Compiling a mutant of the core, and all that imports it, costs far more than running its test. So most mutants share one build.
// There, each function that has a planted bug gains a copy with that bug, and calls the copy if a variable in the environment says so.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

const switchVariable = "PLANTED_BUG"

// switchOf returns the value that turns on the nth mutant. With no value, none is on.
func switchOf(n int) int { return n + 1 }

// switchFile is added to each package that has a planted bug.
const switchFile = `package %s

import (
	"os"
	"strconv"
)

var plantedBug, _ = strconv.Atoi(os.Getenv("` + switchVariable + `"))
`

// A build is the module with some of its files replaced.
type build struct {
	dir      string
	programs sync.Map // by package, a function that compiles its tests once
}

// newBuild takes the text of each new file, by its path.
func newBuild(t *testing.T, files map[string]string) *build {
	b, replace := &build{dir: t.TempDir()}, map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(b.dir, strconv.Itoa(len(replace))+".go")
		check(t, os.WriteFile(replace[path], []byte(text), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	check(t, os.WriteFile(b.overlay(), overlay, 0o644))
	return b
}

func (b *build) overlay() string { return filepath.Join(b.dir, "overlay.json") }

// command gives the overlay in the environment, so that it also reaches a program that a test builds.
func (b *build) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Env = append(os.Environ(), "GOFLAGS=-overlay="+b.overlay())
	return cmd
}

// compile builds what the tests of several packages would otherwise each build at the same time.
func (b *build) compile(t *testing.T) {
	if out, err := b.command("go", "build", "-tags=full", "../...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// tests returns the program that runs the tests of a package under internal/.
func (b *build) tests(t *testing.T, pkg string) string {
	program := filepath.Join(b.dir, strings.ReplaceAll(pkg, "/", "-")+".test")
	once, _ := b.programs.LoadOrStore(pkg, sync.OnceValues(
		b.command("go", "test", "-c", "-vet=off", "-tags=full", "-ldflags=-s -w", "-o", program, "../"+pkg).CombinedOutput))
	if out, err := once.(func() ([]byte, error))(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// ownBuild has this mutant alone, with no switch.
func (m mutant) ownBuild(t *testing.T) *build {
	files := map[string]string{}
	for _, c := range m.plant(t) {
		files[c.path] = c.edited()
	}
	return newBuild(t, files)
}

// sharedBuild has every mutant that can be switched on, and says which those are.
func sharedBuild(t *testing.T) (b *build, has map[int]bool) {
	has, byPath := map[int]bool{}, map[string][]fork{}
	for n, m := range mutants {
		var forks []fork
		changes := m.plant(t)
		for _, c := range changes {
			if f, ok := c.fork(t, switchOf(n)); ok {
				forks = append(forks, f)
			}
		}
		if has[n] = len(forks) == len(changes); has[n] {
			for _, f := range forks {
				byPath[f.path] = append(byPath[f.path], f)
			}
		}
	}
	files := map[string]string{}
	for path, forks := range byPath {
		slices.SortStableFunc(forks, func(a, b fork) int { return cmp.Compare(b.at, a.at) }) // so that no insertion moves the next one's place
		text := forks[0].source
		for _, f := range forks {
			text = text[:f.at] + f.call + text[f.at:] + "\n" + f.copy + "\n"
		}
		files[path] = text
		files[filepath.Join(filepath.Dir(path), "planted_bug.go")] = fmt.Sprintf(switchFile, forks[0].pkg)
	}
	return newBuild(t, files), has
}

// A fork is a change that a switch turns on.
type fork struct {
	change
	pkg  string
	copy string // of the changed function, under another name
	call string // of the copy, if the switch is on
	at   int    // where the body of the function begins
}

// fork fails if the change is not within the body of a function, or if that cannot pass all its arguments on.
func (c change) fork(t *testing.T, on int) (f fork, ok bool) {
	file, err := parser.ParseFile(token.NewFileSet(), c.path, c.source, parser.SkipObjectResolution)
	check(t, err)
	offset := func(p token.Pos) int { return int(p - file.FileStart) }
	edited := c.edited()
	for _, decl := range file.Decls {
		d, isFunc := decl.(*ast.FuncDecl)
		if !isFunc || d.Body == nil || d.Type.TypeParams != nil {
			continue
		}
		begin, end := offset(d.Body.Lbrace)+1, offset(d.Body.Rbrace)
		body, sameBefore := strings.CutPrefix(edited, c.source[:begin])
		body, sameAfter := strings.CutSuffix(body, c.source[end:])
		if !sameBefore || !sameAfter {
			continue
		}
		receiver, hasReceiver := arguments(d.Recv)
		args, hasArgs := arguments(d.Type.Params)
		name := fmt.Sprint("planted", on, d.Name.Name)
		call := strings.Join(append(receiver, name), ".") + "(" + strings.Join(args, ", ") + ")"
		if d.Type.Results == nil {
			call += "; return"
		} else {
			call = "return " + call
		}
		return fork{change: c, pkg: file.Name.Name, at: begin, call: fmt.Sprintf(" if plantedBug == %d { %s };", on, call),
			copy: c.source[offset(d.Pos()):offset(d.Name.Pos())] + name + c.source[offset(d.Name.End()):begin] + body + "}"}, hasReceiver && hasArgs
	}
	return fork{}, false
}

// arguments returns what passes some parameters on. It fails if one has no name.
func arguments(params *ast.FieldList) (args []string, ok bool) {
	if params == nil {
		return nil, true
	}
	for _, p := range params.List {
		if len(p.Names) == 0 {
			return nil, false
		}
		for _, name := range p.Names {
			args = append(args, name.Name)
		}
		if _, variadic := p.Type.(*ast.Ellipsis); variadic {
			args[len(args)-1] += "..."
		}
	}
	return args, !slices.Contains(args, "_")
}

func TestAChangeWithinAFunctionBecomesACopyBehindASwitch(t *testing.T) {
	const source = "package p\n\nconst k = 1\n\nfunc (r *T) f(a, b int, c ...int) (err error) { return g(a) }\n\nfunc h() { g(2) }\n\nfunc u(_ int) { g(3) }\n"
	for old, want := range map[string][2]string{
		"g(a)":  {" if plantedBug == 7 { return r.planted7f(a, b, c...) };", "func (r *T) planted7f(a, b int, c ...int) (err error) { return bug() }"},
		"g(2)":  {" if plantedBug == 7 { planted7h(); return };", "func planted7h() { bug() }"},
		"g(3)":  {},
		"k = 1": {},
	} {
		f, ok := change{edit{old: old, new: "bug()"}, "p.go", source}.fork(t, 7)
		if ok != (want[0] != "") || ok && ([2]string{f.call, f.copy} != want || source[f.at-1] != '{') {
			t.Errorf("a change of %s gives %q and %q (%t)", old, f.call, f.copy, ok)
		}
	}
}
