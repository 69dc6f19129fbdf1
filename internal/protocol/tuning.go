package protocol

import "time"

// Nothing in this file affects what is accepted as true. These numbers cost
// time or reads when they are wrong, and peers need not agree on them.

// Links.
const (
	nearRings    = 4  // a peer dials one neighbour on each, and is dialled by about as many
	maxInbound   = 32 // beyond this, a newcomer replaces one; see makeRoom
	fewInbound   = 8  // the most that a crowded downlink keeps
	maxDials     = 12
	maxLeases    = 4 // links outside the rings made to dispute, and as many to explore
	maxExtra     = 4 // and as many to balance supply and demand
	balanceEvery = time.Second
	farBehind    = 1500 * time.Millisecond
	smallRegion  = 16 // a region under 1/16 of the fleet is sent no exports; it fetches for itself
	slowDial     = 1500 * time.Millisecond
	linkTimeout  = 8 * time.Second
	lease        = 8 * time.Second
	reviewEvery  = 5 * time.Second
	shunFor      = 30 * time.Second
	firstBackoff = 250 * time.Millisecond
	longestWait  = time.Minute     // caps every back-off
	asleep       = 3 * time.Second // a gap this long between ticks means that this process was paused
)

// Pulling.
const (
	queuedPerLink = 16 << 10               // bytes asked for beyond what the round trip holds
	ampleWeight   = 2                      // times that, on top, of a neighbour with uplink to spare
	answerTime    = 140 * time.Millisecond // see queued
	maxWindow     = 64 << 20
	maxRequests   = 1024 // per link
	rateMemory    = time.Second
	stuckAfter    = 5 * time.Second        // with requests out and nothing coming
	sluggish      = 3 * time.Second        // an offer from a link slower than this is not relied on
	bloated       = 450 * time.Millisecond // an uplink with this much queued holds up the downlink
	longQueue     = time.Second            // a downlink with this much queued is asked for too much
	crowdedFor    = 3 * time.Minute        // the most, in all, that it is a reason to shut others out; see crowded
	probeFor      = 3 * time.Second        // an uplink is watched closely for this long
	hedgeAfter    = 400 * time.Millisecond
	tellAfter     = 200 * time.Millisecond // how long news of a piece waits for company
	farPatience   = 4                      // half-seconds that a piece must be missing nearby before it is fetched from afar
	hashWindows   = 16                     // with a checksum, pieces are pulled in this many waves, so that hashing keeps up
)

// Hints.
const (
	ageUnit    = 100 * time.Millisecond
	unknownAge = 255
	pulseEvery = time.Second
	busyFor    = 2 * time.Minute // the most, in all, that a busy processor puts off a stall
	longStall  = 8               // from here on, no guess may stand in the way of progress
	maxStall   = 17              // 2^17 readers are more than any roster has
)

// Reading.
const (
	creditShares = 1.25 // what may be read on hints alone, for each reader that a piece needs
	settleIn     = time.Second
	slowRead     = 3 * time.Second // after this, a piece being read may be pulled instead
	maxDoubts    = 4
	holdoutStep  = 5 // half-seconds that a piece holds out before it gets spare readers, and again before more
	firstSpare   = 3
	maxSpare     = 7
	spareBudget  = 6 // holdouts times their spare readers is at most the pieces over this
)

// Fetching an endorsed list of roots.
const (
	pagesAtOnce  = 8
	pagesPerLink = 2
)

// Notes and disputes.
const (
	noteWindow     = 64
	recapLinks     = 2
	noteTimeout    = 3 * time.Second
	maxNoteBacklog = 1 << 16 // per link
	maxParked      = 1024    // of that backlog, what waits on other links
	maxEvasions    = 3
	longestGap     = 30 * time.Second // that a claim waits for its batch
	batchQuota     = 512              // per signer, until a stall raises it
	quotaStall     = 8                // the stall from which it does
	farewellDelay  = 3 * time.Second
	maxLoads       = 4
	maxChecks      = 8
	hashRun        = 32 << 20
)
