package disk

import (
	"os/user"
	"slices"
	"strconv"
	"sync"
)

// memberships has the answer of IsMember for each user and group, since a look-up may go to a server.
var memberships sync.Map

// IsMember reports whether a user is known to belong to a group.
func IsMember(uid, gid int) bool {
	if known, asked := memberships.Load([2]int{uid, gid}); asked {
		return known.(bool)
	}
	var groups []string
	if u, err := user.LookupId(strconv.Itoa(uid)); err == nil {
		groups, _ = u.GroupIds()
		groups = append(groups, u.Gid)
	}
	member := slices.Contains(groups, strconv.Itoa(gid))
	memberships.Store([2]int{uid, gid}, member)
	return member
}
