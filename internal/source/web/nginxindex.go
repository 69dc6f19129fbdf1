package web

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// No request gets past nginx's open_file_cache, so only the index can show that it serves an old file. This file holds files to all
// that nginx's HTML index says: their sizes, and times that all have one offset from UTC. See journal/bugs/open-file-cache-passes-for-zone.md.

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

// showsOtherSize reports whether that index gives a file an exact size which it is not served with.
func showsOtherSize(listed, served dataset.File) bool {
	size, err := strconv.ParseInt(strings.TrimPrefix(listed.Version, bareVersion), 10, 64) // a rounded size ends in a letter
	return err == nil && size != served.Size
}

// outOfZone names the files of one nginx that may be stale, given that it adds its present offset from UTC to every time.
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

// zoneInDoubt returns how long to wait before a file's offset is taken for a time zone. If the index
// shows the present time in UTC, the file may just have replaced one of an hour ago, which the cache still has.
func zoneInDoubt(listed, served dataset.File, now time.Time) time.Duration {
	shown := time.Unix(0, listed.ModTime)
	if f := timeShown(listed, served); !inNginxIndex(listed, served) || f.ahead == 0 || !f.isOffset() || shown.After(now.Add(time.Minute)) {
		return 0
	}
	return shown.Add(time.Minute + backend.CacheLife).Sub(now)
}
