package node

import (
	"context"
	"io/fs"
	"path/filepath"
	"runtime"
	"testing"
	"weak"

	"mete/internal/depot"
)

func TestTheQuestionForModesDoesNotKeepItsNodeInMemory(t *testing.T) {
	var p depot.Policy
	p.LateModes = func(context.Context, bool) (map[string]fs.FileMode, error) { return nil, nil }
	n := &Node{cfg: Config{Out: filepath.Join(t.TempDir(), "out")}}
	past := weak.Make(n)
	p = n.openOwnVault(p)
	if runtime.GC(); past.Value() != nil {
		t.Error("the node is still in memory")
	}
	runtime.KeepAlive(p)
}
