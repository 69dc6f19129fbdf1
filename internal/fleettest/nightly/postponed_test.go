package nightly

import (
	"fmt"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// With so many folders the agent checks a page every few moments, and no release follows the one that it has put off.
func TestABusyWatcherDoesNotKeepAnAgentFromTheVersionThatItPutOff(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		for n := range 20 {
			f.Vault.Put(fmt.Sprintf("d%02d/f", n), Chunks(1, fmt.Sprint(n)))
		}
		sums := []string{""}
		for n := 0; n == 0 || f.Peers[0].Count("coming faster")+f.Peers[1].Count("coming faster") == 0; n++ {
			if n > 20 {
				f.Fatal("no agent has put a version off")
			}
			f.Vault.Put(fmt.Sprint("file", n), Chunks(200, fmt.Sprint(n)))
			f.Vault.Put("READY", fmt.Append(nil, n))
			if sums = append(sums, f.Vault.Sum()); n == 0 {
				f.Peers.Agent(thinUplinks...)
			}
			time.Sleep(3 * time.Second)
		}
		f.Peers.AwaitCurrent(sums[:len(sums)-1]...)
	})
}
