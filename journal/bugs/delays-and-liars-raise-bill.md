# With liars and no seal, whoever controls the delays can set off a wave of reading (open)

**Showed.** In the simulator, 3 peers in 8 forged one piece under the checksum rule, and its first honest readers were cut off. After three minutes the worst of 40 peers had read 10 shares, and of 64, 13; after twelve minutes 11 and 17.
Among 800 the ceiling that `mete plan` prints is 424 shares under that rule, and 349 under the quorum rule, where all the data is 500. Nobody has forced those.
Under a seal it is 9, and with crashes only 7. The aim is a small factor of a share, plus a logarithm.

**Found by.** A reader of the README, which had the ceiling under "Limits".

**Cause.** A sum does not say which piece is wrong. While it fails, the [level](../../docs/design/protocol.md#the-bill) doubles, and each piece gets more readers. A reader that is cut off may be dead, so the others cannot wait for it.

**Tried.** To stop the level at the depth of the planned bad night. Then a piece whose first readers all lie is never read by an honest one: in one of the first 400 drawn nights a peer never finished.
That trades the bill for the third promise, as `--max-reads` does for whoever chooses it.

**Left.** It is open. Publish a seal, or set `--max-reads`.

**Test.** `TestWithAChecksumDelaysSetOffNoWaveOfReading` is expected to fail.
