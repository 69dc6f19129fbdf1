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

**junk-claims-freeze-peer** also logged `Status.Visits`, which was deleted as unused. The copy leaves that number out of the line. A second reader accepted that.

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

## The promise check's judge of P33

The judge forgot that an agent had reported a wrong checksum as soon as that agent tried again. So it [blamed a fleet](promises-checked.md#the-promise-check) whose agents had all reported it, but were out of step.
The copy also accepts a live agent that has blamed the checksum in every earlier try, if its present try has taken no longer than the longest of those.
A second reader accepted it, and it catches eight planted violations. This is the change to `judge.py`:

```diff
@@ -57,6 +57,7 @@
         self.signal, self.full, self.status, self.late, self.reports, self.log, self.fresh = None, peer.full, None, False, 0, "", {}
         self.digest, self.rotted, self.knows = "", None, False  # how its copy was damaged after done; it has logged that
         self.syncs, self.starved, self.panicked, self.rivalled, self.failed = 0, False, False, False, 0
+        self.tries = []  # each: when it began, its version, and when it first blamed the checksum
         self.waiting, self.former, self.cuts = False, set(), set()  # the files of a job that it has abandoned; where this job's `saved` ranges begin and end
 
 
@@ -253,6 +254,7 @@
             run.kept = {key: dict(chunks) for key, chunks in d.saved.items()}
         else:
             self.counts["jobs not told apart"] += 1
+        run.tries.append({"began": self.at, "version": run.version, "blamed": None})
         if run.job != d.job or not run.job:
             same_but_for_seal = run.job and d.job and (run.job[0], *run.job[2:4]) == (d.job[0], *d.job[2:4]) and t["sealed"]
             d.carried = d.carried + d.reads if same_but_for_seal else 0
@@ -384,6 +386,8 @@
     def on_failed(self, e, p, run):
         self.hold("exit-status", self.cause(p, run, e["reason"]), "beside-verify" if "note-intact" in e["reason"] else "no-cause", "fails: " + e["reason"][:200])
         run.said, run.failed = "wrong" if "checksum" in e["reason"] else None, self.at
+        for last in run.tries[-1:]:
+            last["blamed"] = (last["blamed"] or self.at) if run.said else None
 
     def on_exit(self, e, p, run):
         run.status = status = e["status"]
@@ -527,12 +531,20 @@
             self.night["faults"] += 1
             self.night["late-seal"] |= e["what"] == "late-seal"
 
+    def tries_again(self, run):
+        """A live agent has blamed the checksum in every earlier try at this version, and its present try is no older than one of those took."""
+        tries = [t for t in run.tries if t["version"] is self.current()]
+        if not self.agent or run.status is not None or len(tries) < 2 or tries[-1] is not run.tries[-1] or run.said or run.failed > tries[-1]["began"]:
+            return False
+        *ended, last = tries
+        return all(t["blamed"] for t in ended) and self.at - last["began"] <= max(t["blamed"] - t["began"] for t in ended)
+
     def on_deadline(self, e, *_):
         left = sum(q.run is not None and q.run.status == 0 and not q.run.signal and q.run.began > self.night["at"] for q in self.peers.values())
         for name in e["peers"]:
             run, v = self.peers[name].run, self.current()
             if e["wrong"]:
-                self.hold("wrong-sum", run and run.said == "wrong", "silent", "has not said that the checksum is wrong", name)
+                self.hold("wrong-sum", run and (run.said == "wrong" or self.tries_again(run)), "silent", "has not said that the checksum is wrong", name)
                 continue
             done = run and isinstance(run.said, dict) and run.said["content"] == v["content"] and (self.agent or run.began > self.night["at"])
             if self.agent and run and not done and self.published[-1]["first"] > max((s["first"] for s in getattr(run, "fits", [])), default=0):
```

## liar-jams-rate-limits was not corrected

Its download half wants 50 calls a second, so we tried 200 liars in turn, with the same limit and deadline. No try is a fair replacement, and none had a second reader.

| Try | df5a6fb0 | 0790001, which has the bug |
|---|---|---|
| `--beta` raised to cover the liars. That selects the direct rule, so nothing is downloaded from peers | All 3 done in 4 s | The same |
| `--beta` left at 0.25, and one peer given `--overdraft` | **1 of 3 done in 80 s** | The same |
| As the second, with no calls | All 3 done in 30 s | All 3 done in 33 s |
| As the second, with calls for the first 30 s only | All 3 done in 72 s | 1 of 3 done in 80 s |

The second try has far more liars than `--beta` allows. Its failure fits [the known cost](bugs/liar-jams-rate-limits.md) that each link gets a turn at the limit, which would leave an honest link one turn in 200. We did not count the turns.
The last row suggests that no debt outlives the liars, but it is one run of an easier workload. `TestLinksThatAreCutOffWhileTheyWaitLeaveNoDebt` still covers the bug.
