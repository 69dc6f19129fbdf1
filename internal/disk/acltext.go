package disk

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"os/user"
	"slices"
	"strconv"
	"strings"
)

// This file turns access lists into the short text form of setfacl, such as "u:1001:r--,g::r-x", and back.

const noList = "none"

var tagLetters = map[uint16]string{tagOwner: "u", tagNamedUser: "u", tagGroup: "g", tagNamedGroup: "g", tagMask: "m", tagOthers: "o"}

// FormatACL returns the text of an access list. It leaves out the entries that a mode has too, unless the list is a default one.
// A list that the text could not reproduce is given in hexadecimal.
func FormatACL(acl string, isDefault bool) string {
	var entries []string
	for list, at := []byte(acl), aclHeader; at+aclEntry <= len(list); at += aclEntry {
		tag, id := binary.LittleEndian.Uint16(list[at:]), ""
		if tag == tagNamedUser || tag == tagNamedGroup {
			id = fmt.Sprint(binary.LittleEndian.Uint32(list[at+4:]))
		} else if tag != tagGroup && !isDefault {
			continue
		}
		entries = append(entries, tagLetters[tag]+":"+id+":"+fs.FileMode(list[at+2] & 7).String()[7:])
	}
	text := cmp.Or(strings.Join(entries, ","), noList)
	if back, err := ParseACL(text, isDefault); err != nil || back != acl {
		return "0x" + hex.EncodeToString([]byte(acl))
	}
	return text
}

// ParseACL reads what FormatACL writes. Users and groups may be given by name. Unless the list is a default one, the result is as BeyondMode returns it.
func ParseACL(text string, isDefault bool) (string, error) {
	if text == noList {
		return "", nil
	} else if digits, isHex := strings.CutPrefix(text, "0x"); isHex {
		acl, err := hex.DecodeString(digits)
		return string(acl), err
	}
	entries, named := map[grantee]fs.FileMode{}, false
	for entry := range strings.SplitSeq(text, ",") {
		who, may, err := parseACLEntry(entry)
		if err != nil {
			return "", err
		} else if !isDefault && who.id == noID && who.tag != tagGroup {
			return "", fmt.Errorf("%q is part of the mode, so give it there", entry)
		}
		entries[who], named = may, named || who.id != noID
	}
	required := []uint16{tagGroup}
	if !isDefault {
		entries[grantee{tagOwner, noID}], entries[grantee{tagMask, noID}], entries[grantee{tagOthers, noID}] = 0, 0, 0
	} else if required = append(required, tagOwner, tagOthers); named {
		required = append(required, tagMask)
	}
	for _, tag := range required {
		if _, given := entries[grantee{tag, noID}]; !given {
			return "", fmt.Errorf("the list needs an entry such as %s::r--", tagLetters[tag])
		}
	}
	return encodeACL(entries), nil
}

func parseACLEntry(entry string) (who grantee, may fs.FileMode, err error) {
	parts := strings.Split(entry, ":")
	if len(parts) != 3 || strings.Trim(parts[2], "rwx-") != "" {
		return who, 0, fmt.Errorf("%q is not an entry such as u:1001:r--", entry)
	}
	for i, letter := range "xwr" {
		if strings.ContainsRune(parts[2], letter) {
			may |= 1 << i
		}
	}
	id := 0
	switch tag, unnamed := map[string]uint16{"u:": tagOwner, "g:": tagGroup, "m:": tagMask, "o:": tagOthers}[parts[0]+":"+parts[1]]; {
	case unnamed:
		return grantee{tag, noID}, may, nil
	case parts[0] == "u":
		who.tag = tagNamedUser
		id, err = UserID(parts[1])
	case parts[0] == "g":
		who.tag = tagNamedGroup
		id, err = GroupID(parts[1])
	default:
		err = fmt.Errorf("%q is not an entry such as u:1001:r--", entry)
	}
	who.id = uint32(id)
	return who, may, err
}

// encodeACL returns a list as Linux encodes it.
func encodeACL(entries map[grantee]fs.FileMode) string {
	inOrder := func(x, y grantee) int { return cmp.Or(cmp.Compare(x.tag, y.tag), cmp.Compare(x.id, y.id)) }
	list := binary.LittleEndian.AppendUint32(nil, aclVersion)
	for _, who := range slices.SortedFunc(maps.Keys(entries), inOrder) {
		list = binary.LittleEndian.AppendUint16(list, who.tag)
		list = binary.LittleEndian.AppendUint16(list, uint16(entries[who]&7))
		list = binary.LittleEndian.AppendUint32(list, who.id)
	}
	return string(list)
}

// UserID takes a user's number or name.
func UserID(name string) (int, error) {
	if id, err := parseID(name); err == nil {
		return id, nil
	}
	u, err := user.Lookup(name)
	if err != nil {
		return 0, fmt.Errorf("no user is named %q; give the number", name)
	}
	return parseID(u.Uid)
}

// GroupID takes a group's number or name.
func GroupID(name string) (int, error) {
	if id, err := parseID(name); err == nil {
		return id, nil
	}
	g, err := user.LookupGroup(name)
	if err != nil {
		return 0, fmt.Errorf("no group is named %q; give the number", name)
	}
	return parseID(g.Gid)
}

func parseID(number string) (int, error) {
	id, err := strconv.ParseUint(number, 10, 32)
	if id == noID { // chown takes this for "leave it as it is"
		return 0, strconv.ErrRange
	}
	return int(id), err
}
