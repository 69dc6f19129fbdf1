// Package explore has no code but its tests, which search small fleets exhaustively. They run
// the real protocol.Peer, and look for wrong bytes, reads beyond the bound, and standstills.
//
// No search of a whole fleet's states would end, so the proof of docs/design/protocol.md is checked a step at a time:
//
//  1. One peer, with its clock stopped, is given every input in every order: whatever a liar could
//     say, whatever an honest member may, and whatever a fast path could propose (peer_test.go).
//     In every state it must be safe, and must itself say only what an honest member may.
//  2. Those states have no cycle. So each peer changes only so often, and every night comes to rest.
//  3. The clock is started in each state, to see whether the backstop changes it, and with what
//     on offer from which host. No states of the honest peers may rest together unless all are done (fleet_test.go).
//  4. The steps above begin with a fresh poller. So one is also given the events of its visits
//     in every order, and must go on to finish from wherever that leaves it (poll_test.go).
//
// Two states count as one only if all the memory of verify, budget and the ledger is equal, and in
// step 4 that of poll too (search_test.go).
// journal/exhaustive-search.md says what is bounded, and what is left out.
package explore
