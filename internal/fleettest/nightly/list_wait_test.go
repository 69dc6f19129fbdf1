package nightly

import (
	"fmt"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

func TestGetsStayForNodesThatAreStillFetchingTheListOfFiles(t *testing.T) {
	t.Parallel()
	for _, slow := range []int{1, 6} { // which is more than one node serves at once
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				for n := range 300 {
					f.WriteFile(fmt.Sprintf("src/%x", Chunks(1, fmt.Sprint(n))[:32]), []byte(fmt.Sprint(n)))
				}
				f.Mete("publish", filepath.Join(f.Dir, "src"), releaser{Fleet: f}.repository(), "--as", "A", "--chunk-size", fmt.Sprint(ChunkSize))
				nodes, flags := f.Joiners(2+slow), []string{"--release", "current", "--members", "2"}
				fast, hidden := nodes[:2], nodes[2:]
				f.Net.Alias("mete.svc", fast[0].Name)
				f.Net.Refuse(hidden.Names()...)
				fast[0].Get(flags...)
				fast[0].Await(`"start"`)
				hidden.Get(append(flags, "--download-limit", "1kB")...)
				fast[1].Get(flags...)
				nodes.AwaitExit(0)
			})
		})
	}
}
