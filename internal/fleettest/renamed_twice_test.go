package fleettest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// The second release renames a file, and the third comes before the second has been synced. A --beta of 0.7 gives the direct rule.
func TestARenamedFileOutlastsAnUnfinishedSync(t *testing.T) {
	t.Parallel()
	for _, beta := range []string{"0.3", "0.7"} {
		t.Run(beta, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, data, flags := f.Peers[0], filepath.Join(f.Dir, DataName), []string{"--faults", "byzantine", "--beta", beta}
				release := func(text string) {
					f.Vault.Put("a", Chunks(40, text))
					f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(data, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", "8000")
					f.Vault.TakeBill()
				}
				f.Vault.Put("large", Chunks(100, "kept"))
				release("monday")
				p.Get(flags...).AwaitExit(0)

				f.Must(os.Rename(filepath.Join(data, "large"), filepath.Join(data, "moved")))
				release("tuesday")
				resume := f.Vault.HoldAfter(3)
				p.Get(flags...).Await(`"event":"saved".*,140\]`)
				p.Stop()
				resume()
				f.Vault.Intercept(nil)

				release("wednesday")
				p.Get(flags...)
				p.AwaitDone()
				if again := f.Vault.TakeBill().ByFile["moved"]; again > 0 {
					f.Errorf("%d chunks of the renamed file were bought again", again)
				}
			})
		})
	}
}
