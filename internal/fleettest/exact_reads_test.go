package fleettest

import "testing"

// Two members read through a bad cache, and two votes are a quorum. The operator removes the cache, and truthfully adds --exact-reads.
func TestReadsFromBeforeExactReadsCastNoVote(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		var damage Flipper
		damage.Set(func(_ string, from, _ int) (int, bool) { return from, true })
		data := Chunks(100, "a")
		f.Vault.Put("", data)
		f.Vault.Intercept(damage.Serve)
		for _, p := range f.Peers[:2] {
			p.Get("--faults", "byzantine")
			p.Await(`"event":"waiting"`)
			p.Stop()
		}
		f.Vault.Intercept(nil)
		startThoseTwoFirst(f, "--exact-reads")
		f.Must(endExact(f, "", data))
	})
}
