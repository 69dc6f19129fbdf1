# Outside checks that no longer fitted the code

The outside checks of mended bugs are not part of this repository, but some of them compile against it or run its tests.
After the packages moved, three could no longer tell whether their bug shows. Each was corrected in a copy, with the same
limits, timing and workload, and each then held. The correction of btrfs-rot-never-repaired is in [state-package](state-package.md).

Keeping aliases in `node` would have spared one of these corrections, but would have been code for no user.

**junk-claims-freeze-peer** names two types that left `node`, and has a fake source from before backends declared their traits.

```diff
@@ -24,0 +25 @@
+	"mete/internal/event"
@@ -30,0 +32 @@
+	"mete/internal/resolve"
@@ -182 +184,8 @@
-func (v vault) Open(_ context.Context, _ dataset.File, off, n int64) (io.ReadCloser, error) {
+func (vault) Traits() source.Traits { return source.Traits{} }
+
+func (v vault) Open(_ context.Context, _ dataset.File, off, n int64) (*source.Answer, error) {
+	body, err := v.open(off, n)
+	return source.Local(body), err
+}
+
+func (v vault) open(off, n int64) (io.ReadCloser, error) {
@@ -249 +258 @@
-	peer, err := node.New(node.Config{Resolved: node.Resolved{Job: s.job}, Source: vault{data: s.data}, Roster: roster, Key: s.keys[0],
+	peer, err := node.New(node.Config{Resolved: resolve.Resolved{Job: s.job}, Source: vault{data: s.data}, Roster: roster, Key: s.keys[0],
@@ -251 +260 @@
-		Log: slog.New(slog.DiscardHandler), Report: func(e node.Event) { done.CompareAndSwap(false, e.Event == "done") }})
+		Log: slog.New(slog.DiscardHandler), Report: func(e event.Event) { done.CompareAndSwap(false, e.Event == "done") }})
```

**mended-vault-strands-peer** stops one process of a test that now runs in one process, in `fleettest`. The copy lays the
test as it was over `cmd/mete`.

```diff
@@ -4 +4,2 @@
-go test -c -o "$work/mete.test" ./cmd/mete || exit 2
+echo "{\"Replace\": {\"$PWD/cmd/mete/zz_mended_test.go\": \"$here/mended_test.go\"}}" > "$work/overlay.json"
+go test -overlay "$work/overlay.json" -vet=off -c -o "$work/mete.test" ./cmd/mete || exit 2
```

This is `mended_test.go`:

```go
package main

import "testing"

func TestABitAlwaysFlipsUntilTheVaultIsMended(t *testing.T) {
	t.Run("crash, --sha256", func(t *testing.T) {
		s := newFlipSite(t, flipCase{peers: 6, flags: "--sha256 SUM"}, nil)
		s.always("data", 123_456)
		s.startAll(s.names)
		s.refuse(s.names)
		s.paidAtMost(2)
		s.set(nil)
		s.startAll(s.names)
		s.exact(s.names)
	})
}
```

## Two more, after later changes

**junk-claims-freeze-peer** also logged `Status.Visits`, which was deleted as unused. The copy leaves that number out of the line.

**closed-links-fill-memory** needs 10,000 offers to be taken up. A member may now call for a link only once a second, so its one liar got 732 in twelve minutes, and the check could not tell.
The copy has a hundred liars take turns, with the same calls, deadline and limit on memory.

```diff
@@ -45,0 +46 @@
+	var keys []ed25519.PrivateKey
@@ -47 +48,2 @@
-		key, _, _ := ed25519.GenerateKey(nil)
+		key, private, _ := ed25519.GenerateKey(nil)
+		keys = append(keys, private)
@@ -70,2 +72,4 @@
-	key, _ := fleet.LoadKey(fleet.KeyPath(dir, "liar"))
-	liar, _ := fleet.NewIdentity(roster, key)
+	var liars [100]*fleet.Identity // in turn, since each may call only once a second
+	for n := range liars {
+		liars[n], _ = fleet.NewIdentity(roster, keys[n])
+	}
@@ -80 +84 @@
-		secure := tls.Client(conn, mesh.Client(liar, 0, mesh.SwarmProtocol))
+		secure := tls.Client(conn, mesh.Client(liars[id.Peer%len(liars)], 0, mesh.SwarmProtocol))
@@ -106 +110 @@
-	fmt.Printf("SAW: among %d peers, %d calls of one liar, one at a time, took a peer from %d MiB to %d\n", peers, calls, before, peak())
+	fmt.Printf("SAW: among %d peers, %d calls of liars, one at a time, took a peer from %d MiB to %d\n", peers, calls, before, peak())
```

It fails on 0790001, at 301 MiB, and holds at ad42f7ba, at 67.
