package planted

// Each of these breaks one rule of what is done early for speed.
var inHaste = []mutant{
	{"a piece on a lane overtakes messages", "mesh/lane.go", "await(n.socket.ctx, fence)", "await(n.socket.ctx, fence&0)",
		"mesh.TestAPieceOnALaneWaitsForEarlierMessages", "overtook"},
	{"a lane joins another node's link", "mesh/lane.go", " && l.Remote.Name == from.Name", "",
		"mesh.TestLanesAreBoundedAndOnlyForTheirOwnLink", "not its own"},
	{"a probe's silence passes for a refusal", "protocol/swarm/gone.go", "probed && refused:", "probed && peer >= 0:",
		"protocol.TestAMemberIsGoneOnlyIfThisPeersOwnCallIsRefused", "it suspects"},
	{"a refusal cuts a long patience short", "protocol/swarm/gone.go", "s.patience-usualPatience", "0",
		"sim.TestALongPatienceIsWaitedOutThoughAPortRefuses", "that is more than"},
	{"a liar may spend all of a neighbour's credit", "protocol/advice/delegate.go", "a.job.Share()/4", "a.job.Share()",
		"protocol.TestALiarCanDelegateOnlyAQuarterOfAShare", "shares more"},
	{"fast members do not look for each other", "protocol/swarm/rings.go", "\t\ts.tendExtras()\n", "",
		"sim.TestHealthyNodesStayNearTheirFloors", "that is more than"},
	{"nobody stays for a member whose call is still open", "protocol/leave/missed.go", "missed.reach == connected", "missed.reach <= connected",
		"protocol/leave.TestOthersAreAskedToStayForAPartnerThatHasYetToAnswer", "and not for member"},
	{"the seal's pages are as good as any piece", "protocol/swarm/pick.go", "Count(first, end) == 0", "Count(first, end) >= 0",
		"protocol.TestTheSealsPagesAreAskedForFirst", "was asked for after"},
	{"a short job adds no readers", "protocol/advice/crew.go", "a.round < lastRound", "a.round < 0",
		"sim.TestALaterNightWaitsForNoSlowReader", "after the median start"},
	{"a crew waits for members that have not begun", "protocol/advice/crew.go", "return !a.Swarm.Volunteered(peer) && (", "return false && (",
		"sim.TestALaterNightWaitsForNoSlowReader", "after the median start"},
	{"a slow member keeps all its reads", "protocol/swarm/swarm.go", "\ts.delegate(elapsed)\n", "",
		"sim.TestSlowMembersDoNotHoldUpFastOnes", "that is more than"},
}
