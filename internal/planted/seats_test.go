package planted

// Each of these breaks one rule of a fleet with no roster.
var inSeats = []mutant{
	{"each restart brings new picks", "protocol/peer.go", "p.budget.Recover(cfg.Records)", "",
		"sim.TestNoMovesOrRestartsTakeALoneNodePastItsBound", "a bound on reads was passed"},
	{"a node picks again before its lack has halved", "protocol/budget/halving.go", "2*left[r] > b.sizes[r]", "left[r] >= b.sizes[r]",
		"sim.TestNoMovesOrRestartsTakeALoneNodePastItsBound", "a bound on reads was passed"},
	{"a node with no seat has credit", "protocol/budget/budget.go", "b.view.Follows() && !b.seated", "b.view.Follows() && !b.view.Job.Seats",
		"sim.TestNoMovesOrRestartsTakeALoneNodePastItsBound", "with no seat"},
	{"an island that is too small calls nobody until it starves", "protocol/swarm/seats.go", "s.recruit()", "",
		"protocol.TestAFedNodeCallsWhomItHasMetOnlyIfItsIslandCannotFinish", "called the outsider: false"},
	{"nobody picks", "protocol/poll/read.go", "p.budget.Pick(p.rand.IntN)", "",
		"sim.TestTheHalvingRuleAloneFinishesAJob", "never finished"},
	{"a dead member keeps its seat", "protocol/seat/seat.go", "len(abandoned) > 0 && ", "len(abandoned) < 0 && ",
		"sim.TestFollowersTakeTheSeatsOfMembersThatDie", "never finished"},
	{"a silent partner counts as gone", "protocol/leave/seated.go", "p.refusals++; !refused", "p.refusals++; false",
		"sim.TestMembersWaitForOneThatIsPausedButNotForOneThatHasGone", "not all finished"},
}
