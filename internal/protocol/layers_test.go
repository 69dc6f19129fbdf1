package protocol

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mayImport lists what each part of the core may use of the others, and of the two sources of chance and time.
var mayImport = map[string][]string{
	"step":   {"time"},
	"verify": {"step", "rand"}, // its samples are drawn from the key
	"budget": {"step", "verify"},
	"poll":   {"step", "verify", "budget", "time", "rand"},
	"leave":  {"step", "verify", "time"},
	"flow":   {"step", "time"},
	"swarm":  {"step", "verify", "flow", "time", "rand"},
	"gossip": {"step", "verify", "time", "rand"},
	"seat":   {"step", "time", "rand"},
	"advice": {"verify", "swarm", "time"},
}

// owners has the effects that only some parts may make.
var owners = map[string][]string{
	"verify":        {"Store", "Settle", "Drop", "Forget", "Load", "Hash", "Complete", "Accuse", "Convicted", "Fail"},
	"budget":        {"Read", "CancelRead", "ReadChunk", "CancelChunk", "Seated"},
	"verify budget": {"Record"},
	"leave":         {"Flush", "FleetDone"},
	"poll leave":    {"Visit", "Waiting"},
}

func eachFile(t *testing.T, visit func(part, name string, f *ast.File)) {
	for part := range mayImport {
		names, _ := filepath.Glob(part + "/*.go")
		if len(names) == 0 {
			t.Fatalf("package %s is gone", part)
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			f, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			visit(part, name, f)
		}
	}
}

func TestThePromisesImportNothingOfTheFastPath(t *testing.T) {
	eachFile(t, func(part, name string, f *ast.File) {
		for _, spec := range f.Imports {
			imported := strings.Trim(spec.Path.Value, `"`)
			short := path.Base(strings.TrimSuffix(imported, "/v2"))
			watched := strings.HasPrefix(imported, "mete/internal/protocol") || slices.Contains([]string{"time", "rand", "os", "net", "sync"}, short)
			if watched && !slices.Contains(mayImport[part], short) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
	})
}

func TestEachEffectHasOneAuthor(t *testing.T) {
	eachFile(t, func(part, name string, f *ast.File) {
		for node := range ast.Preorder(f) {
			literal, ok := node.(*ast.CompositeLit)
			if !ok {
				continue
			}
			for owner, effects := range owners {
				if kind, ok := literal.Type.(*ast.SelectorExpr); ok && !slices.Contains(strings.Fields(owner), part) && kind.X.(*ast.Ident).Name == "step" && slices.Contains(effects, kind.Sel.Name) {
					t.Errorf("%s makes a %s, which is for %s alone", name, kind.Sel.Name, owner)
				}
			}
		}
	})
}

// CI runs these packages without the race detector, which is sound only while they have nothing to race.
func TestTheCoreAndItsSimulatorStartNoGoroutine(t *testing.T) {
	for _, folder := range []string{".", "*", "../ledger", "../quorum", "../sim"} {
		names, _ := filepath.Glob(folder + "/*.go")
		if len(names) == 0 {
			t.Fatalf("%s is gone", folder)
		}
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") || name == "../sim/sweep.go" { // which runs whole nights side by side, also in the tests of mete-lab
				continue
			}
			f, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(f) {
				_, starts := node.(*ast.GoStmt)
				if call, ok := node.(*ast.SelectorExpr); starts || ok && (call.Sel.Name == "Go" || call.Sel.Name == "AfterFunc") {
					t.Errorf("%s starts a goroutine", name)
				}
			}
		}
	}
}
