package cli

import (
	"os"
	"os/exec"
	"runtime/pprof"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

// An agent loads its configuration at every look, for months.
func TestReloadingStartsOneProcessorWatcher(t *testing.T) {
	if os.Getenv("METE_TEST_ALONE") == "" { // it lowers the priority of its process for good
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "METE_TEST_ALONE=1", "GOMAXPROCS=2")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	var flags peerFlags
	flags.register(pflag.NewFlagSet("", pflag.PanicOnError))
	flags.fleet, flags.key, flags.out = "none", "none", "none"
	for range 5 {
		flags.config(t.Context(), "http://vault.example/data") // fails later, for want of a roster
	}
	var stacks strings.Builder
	pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	if n := strings.Count(stacks.String(), "created by mete/internal/background.Enter"); n != 1 {
		t.Errorf("five loads left %d watchers", n)
	}
}
