package selection

import (
	"errors"
	"path"
	"regexp"
	"strings"
)

// A pattern is a glob and its compiled form.
type pattern struct {
	glob string
	*regexp.Regexp
}

// matchesAllBelow reports whether every path in a folder is sure to match. An escape or a regular expression could assert where the path ends.
func (p pattern) matchesAllBelow(folder string) bool {
	glob := canonical(p.glob)
	return strings.HasSuffix(glob, "**") && !strings.Contains(glob, `\`) && !strings.Contains(glob, "{{") && p.MatchString(folder)
}

// excludes reports whether a name is left out by the pattern, as an --exclude. As in rsync, tar and Git, a glob
// that matches a folder leaves out all that the folder holds. A glob that ends in a bare "*" is the exception:
// as in rclone, it stands only for the files at that level.
func (p pattern) excludes(name string) bool {
	return p.MatchString(name) || p.excludesFolderOf(name)
}

// excludesFolderOf reports whether the pattern names a folder above a name, or the folder itself if the name ends in "/".
func (p pattern) excludesFolderOf(name string) bool {
	if glob := canonical(p.glob); path.Base(glob) == "*" || strings.HasSuffix(glob, "**") {
		return false
	}
	for i := range len(name) {
		if name[i] == '/' && p.MatchString(name[:i]) {
			return true
		}
	}
	return false
}

// mayMatchBelow reports whether a path in a folder could match, judging by an anchored glob's depth and the plain text that it starts with.
func (p pattern) mayMatchBelow(folder string) bool {
	glob, anchored := strings.CutPrefix(canonical(p.glob), "/")
	start := glob[:strings.IndexAny(glob+"*", `*?[{\`)]
	anyDepth := strings.Contains(glob, "**") || strings.Contains(glob, "{{") || strings.ContainsAny(glob, `[\`)
	deepEnough := anyDepth || strings.Count(glob, "/") >= strings.Count(folder, "/")
	return !anchored || deepEnough && (strings.HasPrefix(folder, start) || strings.HasPrefix(start, folder))
}

// canonical spells "dir/" as "dir/**", and "./name" as "/name".
func canonical(glob string) string {
	if strings.HasSuffix(glob, "/") {
		glob += "**"
	}
	if strings.HasPrefix(glob, "./") {
		return glob[1:]
	}
	return glob
}

// globToken matches the next unit of a glob: a regular expression, a class, an escape, a run of stars, or one character.
var globToken = regexp.MustCompile(`(?s)\{\{.*?\}\}+|\[(?:\\.|\[:\w+:\]|[^\]])*\]|\\.|\*+|.`)

// compile turns a glob into an expression that matches a whole path, or unless the glob starts with "/", its last names.
func compile(glob string) (*regexp.Regexp, error) {
	if glob == "" {
		return nil, errors.New("it is empty")
	}
	var expr strings.Builder
	glob, anchored := strings.CutPrefix(canonical(glob), "/")
	braces := 0
	for _, token := range globToken.FindAllString(glob, -1) {
		switch {
		case token == "*":
			token = `[^/]*`
		case token == "**":
			token = `.*`
		case token[0] == '*':
			return nil, errors.New("it has more than two stars in a row")
		case token == "?":
			token = `[^/]`
		case token == "{":
			token, braces = `(?:`, braces+1
		case token == "," && braces > 0:
			token = `|`
		case token == ",":
			return nil, errors.New(`it has a comma outside braces; give each glob by itself, or write {a,b}, or \, for the character itself`)
		case token == "}" && braces > 0:
			token, braces = `)`, braces-1
		case token == "}", token == "[", token == "]", token == `\`:
			return nil, errors.New("it has a lone " + token + `; write \` + token + " for the character itself")
		case token[0] == '{':
			token = `(?:` + token[2:len(token)-2] + `)`
		case strings.HasPrefix(token, "[!"):
			token = `[^` + token[2:]
		case token[0] != '[' && token[0] != '\\': // classes and escapes are those of package regexp
			token = regexp.QuoteMeta(token)
		}
		expr.WriteString(token)
	}
	if braces > 0 {
		return nil, errors.New(`it has a lone {; write \{ for the character itself`)
	} else if anchored {
		return regexp.Compile(`(?s)^` + expr.String() + `$`)
	}
	return regexp.Compile(`(?s)(?:^|/)` + expr.String() + `$`)
}
