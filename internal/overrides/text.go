package overrides

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"mete/internal/disk"
	"mete/internal/textfile"
)

// This file reads and writes the text. A line that Record has not changed is written back as it was, with its comment.

const heading = `# Each line gives a name in the copy, or NAME/** for a whole tree, and settings such as mode=700 or group=lab.
# The top is ".". mete adds a line for each chmod, chown or setfacl that it sees, and you may edit this file.
`

// A line is a rule, a comment or a blank.
type line struct {
	text    string // as it was read, unless edited
	edited  bool
	comment string // what follows the settings
	selector
	rule    Rule
	despite []ceiling // that do not limit the rules for this tree
	earlier *line     // the line before with the same selector
}

var keys = [Fields]string{FileMode: "file-mode", FileACL: "file-acl", Owner: "owner", Group: "group", FolderMode: "folder-mode", FolderACL: "folder-acl", DefaultACL: "default-acl"}

// writingOrder is that of the settings in a line.
var writingOrder = [Fields]Field{FolderMode, FileMode, Owner, Group, FolderACL, FileACL, DefaultACL}

// fieldsOf returns the fields that a key sets.
func fieldsOf(key string) (fields []Field) {
	for f := range Fields {
		if keys[f] == key || keys[f] == "file-"+key || keys[f] == "folder-"+key {
			fields = append(fields, f)
		}
	}
	return fields
}

// Parse reads a file's contents, which may be empty. A single bad line is an error for the whole.
func Parse(contents []byte) (*Rules, error) {
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(contents)))
	if err != nil {
		return nil, err
	} else if len(text) == 0 {
		text = []byte(heading)
	}
	rs, number := &Rules{selected: map[selector]*line{}}, 0
	for raw := range strings.Lines(string(text)) {
		l := &line{text: strings.TrimRight(raw, "\r\n")}
		number++
		if err := l.parse(); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		if l.rule == (Rule{}) {
			rs.lines = append(rs.lines, l)
		} else {
			rs.add(l)
		}
	}
	return rs, nil
}

func (rs *Rules) add(l *line) {
	if l.earlier = rs.selected[l.selector]; l.earlier != nil {
		l.rule, l.despite = l.rule.And(l.earlier.rule), append(l.despite, l.earlier.despite...)
	} else if l.tree {
		rs.trees++
	}
	rs.lines, rs.selected[l.selector] = append(rs.lines, l), l
}

func (l *line) parse() (err error) {
	rest := strings.TrimSpace(l.text)
	if strings.ContainsAny(rest, "\r\x00") { // a comment would hide whatever follows
		return errors.New("it has a control character, so the file may be damaged, or its lines may not end in a line feed")
	} else if rest == "" || rest[0] == '#' {
		return nil
	}
	if l.selector, rest, err = parseSelector(rest); err != nil {
		return err
	}
	if at := strings.IndexByte(rest, '#'); at >= 0 {
		rest, l.comment = rest[:at], rest[at:]
	}
	for setting := range strings.FieldsSeq(rest) {
		key, text, _ := strings.Cut(setting, "=")
		if key == ceilingKey && l.tree {
			c, err := parseCeiling(text)
			if err != nil {
				return fmt.Errorf("%q: %w", setting, err)
			}
			l.despite = append(l.despite, c)
			continue
		}
		fields := fieldsOf(key)
		if fields == nil {
			return fmt.Errorf("%q is not a setting such as mode=700, owner=NAME, group=NAME or acl=LIST; put a name that has spaces in double quotes", setting)
		}
		for _, f := range fields {
			if l.rule[f], err = parseValue(f, text); err != nil {
				return fmt.Errorf("%q: %w", setting, err)
			}
		}
	}
	if l.rule == (Rule{}) {
		return errors.New("the name must be followed by a setting such as mode=700")
	}
	return nil
}

func parseSelector(text string) (s selector, rest string, err error) {
	quoted := ""
	if text[0] == '"' {
		if quoted, err = strconv.QuotedPrefix(text); err != nil {
			return s, "", errors.New("the name lacks its closing quote, or has a backslash that is not doubled")
		}
	}
	word := text[len(quoted):]
	if end := strings.IndexFunc(word, unicode.IsSpace); end >= 0 {
		word, rest = word[:end], word[end:]
	}
	if word == "**" && quoted == "" {
		word = "./**"
	}
	if s.name, s.tree = strings.CutSuffix(word, "/**"); quoted != "" && s.name != "" {
		return s, "", fmt.Errorf("%q follows the closing quote, where only /** may", s.name)
	} else if quoted != "" {
		s.name, _ = strconv.Unquote(quoted)
	} else if strings.ContainsAny(s.name, `*?\'`) {
		return s, "", fmt.Errorf("%q is not a plain name; the only pattern is NAME/**, and a name that has these characters needs double quotes", word)
	}
	if s.name = strings.TrimSuffix(s.name, "/"); s.name == "." {
		return selector{"", s.tree}, rest, nil
	}
	s.name = strings.TrimPrefix(s.name, "./")
	if slices.ContainsFunc(strings.Split(s.name, "/"), func(step string) bool { return step == "" || step == "." || step == ".." }) {
		return s, "", fmt.Errorf("%q is not a name inside the copy, such as raw/a.bam; the top is \".\"", s.name)
	}
	return s, rest, nil
}

func parseValue(f Field, text string) (v value, err error) {
	switch v.set = true; f {
	case FileMode, FolderMode:
		mode, err := strconv.ParseUint(text, 8, 12)
		if v.number = int(mode); err != nil || len(text) < 3 {
			return v, errors.New("a mode is three or four octal digits, such as 640")
		}
	case Owner:
		v.number, err = disk.UserID(text)
	case Group:
		v.number, err = disk.GroupID(text)
	default:
		v.list, err = disk.ParseACL(text, f == DefaultACL)
	}
	return v, err
}

// set changes one setting of a selector. The zero value removes it.
func (rs *Rules) set(s selector, f Field, v value) {
	if rs.rule(s)[f] == v {
		return
	} else if rs.selected[s] == nil {
		s.name = strings.Clone(s.name)
		rs.add(&line{selector: s})
	}
	l := rs.selected[s]
	v.list = strings.Clone(v.list)
	if l.rule[f] = v; l.rule == (Rule{}) {
		l.despite = nil
	}
	rs.edit(l)
}

// edit has a line written anew, in place of all the lines for its selector.
func (rs *Rules) edit(l *line) {
	l.edited, rs.changed = true, true
	for old := l.earlier; old != nil; old = old.earlier {
		old.rule, old.despite, old.edited = Rule{}, nil, true
	}
}

// Text returns the file's contents.
func (rs *Rules) Text() []byte {
	var text bytes.Buffer
	for _, l := range rs.lines {
		if !l.edited {
			text.WriteString(l.text + "\n")
		} else if words := l.words(); len(words) > 0 {
			text.WriteString(strings.Join(words, " ") + "\n")
		}
	}
	if text.Len() == 0 { // an empty file counts as lost
		return []byte(heading)
	}
	return text.Bytes()
}

func (l *line) words() (words []string) {
	if l.rule != (Rule{}) {
		words = append(words, l.selector.String())
	}
	for _, f := range writingOrder {
		switch v := l.rule[f]; {
		case !v.set:
		case f.IsMode():
			words = append(words, fmt.Sprintf("%s=%03o", keys[f], v.number))
		case f == Owner || f == Group:
			words = append(words, fmt.Sprintf("%s=%d", keys[f], v.number))
		default:
			words = append(words, keys[f]+"="+disk.FormatACL(v.list, f == DefaultACL))
		}
	}
	for _, c := range l.despite {
		words = append(words, c.String())
	}
	if l.comment != "" {
		words = append(words, l.comment)
	}
	return words
}

func (s selector) String() string {
	name := s.name
	odd := func(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(` "#*?\'`, r) }
	switch {
	case name == "" && s.tree:
		return "**"
	case name == "":
		return "."
	case !utf8.ValidString(name) || strings.ContainsFunc(name, odd):
		name = strconv.Quote(name)
	}
	if s.tree {
		name += "/**"
	}
	return name
}
