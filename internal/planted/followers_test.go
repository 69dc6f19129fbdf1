package planted

import "mete/internal/sim"

// Each of these breaks one rule about followers.
var amongFollowers = []mutant{
	{"a follower's bytes are believed", "protocol/verify/pieces.go", "if c.IsFollowers() && ", "if false && ",
		"protocol/verify.TestAFollowersBytesNeedAMembersSignature", "nobody has signed"},
	{"no liars means that no follower lies", "protocol/verify/followers.go", "return !v.Job.Declaration.Byzantine || ", "return v.Job.Liars == 0 || ",
		"sim.TestHostileFollowersChangeNoMembersBytesOrBill", sim.ErrWrongBytes.Error()},
	{"a follower's bytes pass for a member's", "protocol/routing.go", "e.Copy = e.Copy.FromFollower()", "",
		"sim.TestHostileFollowersChangeNoMembersBytesOrBill", sim.ErrWrongBytes.Error()},
	{"a follower gives evidence", "protocol/verify/votes.go", "from != step.Follower && ", "",
		"protocol/verify.TestAFollowersWordCountsForNothing", "it heeded"},
	{"a follower has credit", "protocol/budget/budget.go", "if b.view.Follows() && !b.seated {", "if false {",
		"protocol/verify.TestAFollowerNeitherReadsNorSigns", "read the vault"},
	{"a follower settles disputes", "protocol/budget/budget.go", "if b.view.Follows() {\n\t\treturn false", "if false {\n\t\treturn false",
		"protocol/verify.TestAFollowerNeitherReadsNorSigns", "read the vault"},
	{"a host takes any number of followers", "protocol/poll/places.go", "if len(seated) < followerPlaces {", "if true {",
		"protocol/poll.TestFollowersTakeFewPlacesAtAHostAndNoMembers", "it hosts"},
	{"nobody stays for a follower", "protocol/leave/followers.go", "return (l.FollowersWant() || l.now < l.behindUntil) &&", "return false &&",
		"sim.TestASlowFollowerIsNotLeftBehind", "left behind"},
	{"hostile followers hold a member for ever", "protocol/leave/followers.go", "served < followersHold", "true",
		"sim.TestHostileFollowersHoldAMemberForAnHourAtMost", "and left at"},
	{"followers fetch no endorsement", "protocol/gossip/roots.go", "return g.usesClaims() && ", "return g.usesClaims() && !g.View.Follows() && ",
		"sim.TestALateFollowerWithAnOldSeedNeedsOnlyOtherFollowers", "did not finish"},
	{"a follower waits for ever under a wrong hash", "protocol/poll/poll.go", "\tp.concede()\n", "",
		"sim.TestFollowersLearnOfAWrongHashWithoutReading", "FAIL"},
	{"no member feeds a zone that has none", "protocol/swarm/feed.go", "return feeders > 0 && ", "return false && ",
		"sim.TestAboutOneCopyEntersAZoneWithNoMember", "that is more than"},
	{"a lone member feeds its zone alone", "place/place.go", "return m.followed && zone > 0", "return false && zone > 0",
		"sim.TestAFewMembersFeedManyFollowers", "that is more than"},
	{"followers do not make a zone a site", "place/place.go", "\tm.followed = true\n", "\tm.sizes = defaultSizes\n",
		"sim.TestFollowersKeepTheirTrafficInTheirRackAndZone", "that is more than"},
}
