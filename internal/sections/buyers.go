package sections

// Buyers forecasts how many nodes buy a section of so many chunks, if all want it at once and none fails.
// regions has the number of members in each region. It follows Exchange.begin and Place.circles.
func Buyers(chunks int64, nodes int, regions []int, roster bool) int {
	if chunks < 2 && nodes < smallIs {
		return nodes
	} else if !roster {
		return max(min(len(regions), buyingRegions(chunks, nodes)), 1)
	}
	buyers := 0
	for _, members := range regions {
		if int64(members) >= max(chunks, groupSize) {
			buyers++
		}
	}
	if buyers == 0 || buyers < len(regions) { // the other regions meet in the whole fleet
		buyers++
	}
	return buyers
}
