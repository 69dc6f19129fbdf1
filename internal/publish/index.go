package publish

import (
	"bufio"
	"bytes"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"

	"mete/internal/dataset"
	"mete/internal/repo"
)

// An index lists a release as gzipped text, so that a user can get its files back without mete, and a forget can tell which
// objects are in use. Each entry has a line, in order of path, after one for the top folder, whose path is ".". Tabs part the fields:
//
//	f  MODE  MTIME  SIZE  KEY  OFFSET  PATH           a file; KEY is "-" if it is empty
//	d  MODE  MTIME  0     -    0       PATH           a folder
//	l  0     MTIME  0     -    0       PATH  TARGET   a symbolic link
//
// MODE is octal, and MTIME is in seconds since 1970. In PATH and TARGET a backslash, a tab and a newline are \\, \t and \n.

var escaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`)

var unescaper = strings.NewReplacer(`\\`, `\`, `\t`, "\t", `\n`, "\n")

const noKey = "-"

// encodeIndex takes files whose Objects are their places.
func encodeIndex(top fs.FileMode, files []dataset.File) []byte {
	var zipped bytes.Buffer
	z, _ := gzip.NewWriterLevel(&zipped, gzip.BestSpeed) // the level is valid, and memory takes every write
	w := bufio.NewWriterSize(z, 1<<16)
	line := func(f dataset.File) {
		kind := "f\t"
		if f.Mode.IsDir() {
			kind = "d\t"
		} else if !f.Mode.IsRegular() {
			kind = "l\t"
		}
		key, offset, placed := strings.Cut(f.Object, "@")
		if !placed {
			key, offset = noKey, "0"
		}
		b := append(w.AvailableBuffer(), kind...)
		b = append(strconv.AppendUint(b, uint64(f.Mode.Perm()), 8), '\t')
		b = append(strconv.AppendInt(b, f.ModTime/1e9, 10), '\t')
		b = append(strconv.AppendInt(b, f.Size, 10), '\t')
		b = append(append(append(append(b, key...), '\t'), offset...), '\t')
		if b = append(b, escaper.Replace(f.Name)...); kind == "l\t" {
			b = append(append(b, '\t'), escaper.Replace(f.Link.String())...)
		}
		w.Write(append(b, '\n'))
	}
	line(dataset.File{Name: ".", Mode: fs.ModeDir | top})
	for _, f := range files {
		line(f)
	}
	w.Flush()
	z.Close()
	return zipped.Bytes()
}

// places has the offsets at which some releases' files begin in each object.
type places map[repo.Key][]int64

// parseIndex returns the places that an index names.
func parseIndex(key repo.Key, zipped []byte) (places, error) {
	found, last := places{}, repo.Key(noKey)
	return found, scanIndex(key, zipped, func(e indexEntry) {
		if string(e.key) != string(last) {
			last = repo.Key(e.key)
		}
		if last != noKey {
			found[last] = append(found[last], e.offset)
		}
	})
}

// An indexEntry has some fields of a line. Its slices hold only until the next, and its path is escaped.
type indexEntry struct {
	key, path       []byte
	seconds, offset int64
}

func scanIndex(key repo.Key, zipped []byte, visit func(indexEntry)) error {
	damaged := fmt.Errorf("%w: %s cannot be read", repo.ErrDamaged, key)
	z, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return damaged
	}
	lines := bufio.NewScanner(z)
	lines.Split(splitAtNewlines)
	for lines.Scan() {
		var fields [7][]byte
		rest := lines.Bytes()
		for i := range fields {
			fields[i], rest, _ = bytes.Cut(rest, []byte{'\t'})
		}
		seconds, errTime := strconv.ParseInt(string(fields[2]), 10, 64)
		offset, errOffset := strconv.ParseInt(string(fields[5]), 10, 64)
		if errTime != nil || errOffset != nil || len(fields[6]) == 0 {
			return damaged
		}
		visit(indexEntry{fields[4], fields[6], seconds, offset})
	}
	if lines.Err() != nil {
		return damaged
	}
	return nil
}

// splitAtNewlines is bufio.ScanLines, but keeps a carriage return, in which a name may end.
func splitAtNewlines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if line, _, found := bytes.Cut(data, []byte{'\n'}); found {
		return len(line) + 1, line, nil
	} else if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}
