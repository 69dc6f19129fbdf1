# Evidence is vouched for hop by hop

## The problem
A conviction counts towards quorums. So if one honest peer can convict a liar and another cannot, the first may settle a piece and
stop reading, and the second waits for claims that never come. Every conviction must be provable to everyone, at one read for each liar.

## Options, all on paper but the last
1. *The accuser signs the evidence once, and it is relayed as is.* A liar sends true evidence to some peers and a false accusation to
   others. Those convict it, ignore its true evidence, and lack a conviction that the rest have.
2. *A false accusation convicts only locally, and counts towards no quorum.* Consistent, but one liar can then cost two reads: one as
   an accuser and one as a forger.
3. *Whoever passes evidence on signs what the chunk really is.* The receiver then holds two signed statements that contradict each
   other, by the accused and by its neighbour. One read convicts at least one of them. A false statement is itself evidence of the same
   form, so the proof never nests.

With 3 there is one piece of evidence for each liar, named by the liar. A peer fetches it only if it has not convicted that liar,
and duplicates cost nothing. The price is a signature for each conviction at each peer.

## Second readers at the first forgery
Under the checksum rule the first design went deeper only after the file's hash fails, when the download is over and the links are idle. A proven
forgery is as good a reason, and a liar that can cause one can cause a mismatch too. With 30 colluding liars among 80, a secret sample caught
one at about 30 s; all 30 were convicted by 45 s, and the night ended at 1.15 times the floor, like a quiet one, for 1.15 shares. Before
this, 200 peers with 75 liars on a loaded machine spent 14 s on the second round after the last byte. A sample rarely hits the one forged chunk among 4 million chunks, so at full
size this helps only against careless liars.
