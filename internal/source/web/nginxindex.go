package web

import (
	"slices"
	"strconv"
	"strings"

	"mete/internal/dataset"
)

// No request gets past nginx's open_file_cache, so only the index can show that it serves an old file. This file holds files to all
// that nginx's HTML index says: their sizes, and times that have one offset from UTC in each folder. See journal/bugs/open-file-cache-passes-for-zone.md.

// nginxIndexStart comes before the entries of nginx's own HTML index.
const nginxIndexStart = `</h1><hr><pre><a href="../">../</a>`

// nginxSizeText returns entry.sizeText for the text that follows a link in that index.
func nginxSizeText(text string) string {
	if fields := strings.Fields(text); len(fields) == 3 { // the date, the time and the size
		return fields[2]
	}
	return ""
}

// inNginxIndex reports whether a file was listed in nginx's HTML index, and is served with an ETag of nginx's.
func inNginxIndex(listed, served dataset.File) bool {
	_, byNginx := nginxTime(served)
	return byNginx && isBare(listed) && listed.Version != bareVersion && listed.ModTime != 0 && served.ModTime != 0
}

var nginxUnits = map[string]int64{"": 1, "K": 1 << 10, "M": 1 << 20, "G": 1 << 30}

// showsOtherSize reports whether that index gives a file a size, exact or rounded, which it is not served with.
func showsOtherSize(listed, served dataset.File) bool {
	text := strings.TrimPrefix(listed.Version, bareVersion)
	digits := strings.TrimRight(text, "KMG")
	unit := nginxUnits[text[len(digits):]]
	shown, err := strconv.ParseInt(digits, 10, 64)
	return err == nil && unit > 0 && shown != (served.Size+unit/2)/unit // nginx rounds half up
}

// outOfZone names the files of one index that may be stale, given that nginx adds its present offset from UTC to every time.
// That offset is 0 by default. If no file has it and they disagree, any of them may be the stale one.
func outOfZone(files []shownTime) (names []string) {
	if !slices.ContainsFunc(files, func(f shownTime) bool { return f.ahead != files[0].ahead }) {
		return nil
	}
	for _, f := range files {
		if f.ahead != 0 {
			names = append(names, f.name)
		}
	}
	return names
}
