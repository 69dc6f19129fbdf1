# A long patience was not kept, so a test of `mete plan` failed on a busy machine

**Showed.** `TestPlanIsBorneOut` read up to 1.5 times its forecast when some peers lagged by 15 s, though they had `--patience 1m`. It kept
the work of 2f3d8c8 from landing.

**Found by.** CI, and an outside test that held three peers up for 45 s.

**Cause.** Near the end of a job a peer waited only a quarter of its patience, and a small job is always near its end. The backstop also
read after a stall of fixed length.

**Fix.** At most 6 s are taken off the patience, both for suspicion and for the last eighth of the pieces, and the backstop reads nothing in
a stall that is shorter than it. The two `silent` cases have a patience of 3 s, which a busy machine can always exceed; it then plays
another night than the one forecast. So the real processes now wait a minute for the absent, under the same limits: 0.75 to 1.25 times the
forecast. Three simulated nights each keep the patience of 3 s, and those limits too.

**Cost.** With a patience above the default 8 s, the end of a night with a dead peer comes later, as the operator asked. The default is
unchanged.

**Test.** `TestALongPatienceIsKept` fails on 0790001, with 60 reads for 50. `TestALongPatienceIsKeptForTheLastPieces` is for one late peer.
The other cases of `TestPlanIsBorneOut` are unchanged.

**Tried.** Holding the real silent nights only to the ceiling, beside the simulated ones. A second reader found that looser, as the
simulator cannot see waste in `node`, and proposed the long patience.

Mending only the suspicion was not enough. Under the race detector, at a load of 40, `crash, quiet` then read 1.14 times its forecast in a night
of 30 s. With one peer behind, the others hold over seven eighths, and `overdue` had them read for it after 15 s; the outside test held up three,
and so never came there. That run kept no logs, so this cause is an inference, but the simulator showed it under three rules.
