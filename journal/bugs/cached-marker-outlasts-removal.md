# Behind a cache, a hidden marker was believed after its removal

**Showed.** nginx had `open_file_cache`, and the marker's name started with a dot. The publisher removed it and began an upload, which paused. The agent switched to half of the upload.

**Found by.** A tester of the vault's clients.

**Cause.** No listing shows such a marker, and the cache went on answering its `HEAD`.

**Fix.** If a marker is not listed, and its ETag is only mtime and size, it vouches at once only for data that it came with while the agent watched. Other new data must stand still for two minutes, as long as any cache is given,
unless a seal fits it, a new marker comes, or an operator orders the sync.

**Cost.** With such a marker and no seal, an agent that starts without the data waits two minutes. So does a change for which the publisher forgot the marker. A marker that is listed costs nothing.

**Test.** `TestAHiddenMarkerThatACacheKeepsDoesNotEndAnUpload`, which fails without the fix.

**Left; no fix is possible.** A cache that `mete-fresh` does not pass, and that keeps the marker for over two minutes. Take an upload that has paused half-way behind it, and a vault with no cache whose finished release
is that half, with that marker. An agent that starts then gets the same answers from both for as long as the cache lasts, and must sync the second. No answer says how long that is. The files' times do not tell, as `rsync -t` keeps old ones.

**Rejected.** Having an agent that knew the marker before wait for a new one without end. One that restarts would still take the half, so the fleet would split, and a publisher who forgets the marker would never be synced.
A marker without a dot, or a seal with `--rule seal`, has none of this.
`TestAHiddenMarkerThatACacheKeepsForLongDoesNotEndAnUpload` is expected to fail.

**With a manifest.** Under `--seal` no marker is needed, and none can pass half an upload ([manifest.md](../manifest.md); `TestAnAgentTakesANewSealOnlyOnceItsUploadIsWhole`).
