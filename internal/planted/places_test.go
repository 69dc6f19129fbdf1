package planted

// Each of these breaks one rule of zones and racks.
var inPlaces = []mutant{
	{"no region is split", "place/place.go", "if split && ", "if false && split && ",
		"sim.TestAboutOneCopyEntersEachZone", "that is more than"},
	{"no exports between sites", "protocol/swarm/layout.go", "\ts.addExportRings(s.site, region, s.sites.Site)\n", "",
		"sim.TestAboutOneCopyEntersEachZone", "that is more than"},
	{"imports are not passed on to other sites", "protocol/swarm/pull.go", "s.pulls.onward.Add(i)", "",
		"sim.TestAboutOneCopyEntersEachZone", "that is more than"},
	{"a site has no second importer", "protocol/swarm/layout.go", "slices.Concat(others[start:], others[:start])", "others[start : start+1]",
		"sim.TestDeadImportersAreReplaced", "that is more than"},
	{"the near rings ignore racks", "protocol/swarm/layout.go", "s.addRing(within[place.SameZone], place.SameRack)", "s.addRing(within[place.SameZone], place.SameZone)",
		"sim.TestMostBytesStayInTheirRack", "that is more than"},
	{"no ring joins the racks", "protocol/swarm/layout.go", "for d := place.SameZone;", "for d := place.SameSite;",
		"sim.TestMostBytesStayInTheirRack", "that is more than"},
	{"another rack is asked for what this one offers", "protocol/swarm/pick.go", "if l.distance > place.SameRack { // near", "if l.distance > place.SameZone { // near",
		"sim.TestBytesStayInTheirRackThoughItsUplinkHasRoom", "that is more than"},
	{"the near rings end with the rack", "protocol/swarm/layout.go", "append(near, rest...)", "near",
		"sim.TestTheLastPeerOfARackKeepsUp", "that is more than"},
	{"sites among liars", "place/place.go", "(m.followed || !m.liars) && ", "",
		"sim.TestPeersThatMayLieIgnoreRacksAndKeepTheirRegionWhole", "another course"},
	{"racks among liars", "place/place.go", "m.liars || ", "",
		"sim.TestPeersThatMayLieIgnoreRacksAndKeepTheirRegionWhole", "another course"},
	{"a sliver of a region is a site", "place/place.go", " && zone*smallPart >= region", "",
		"place.TestWhichBordersCount", "a sliver of a region"},
}
