package gitattributes

import (
	"strings"
	"unicode/utf8"
)

// caseBit is the difference between the two cases of an ASCII letter.
const caseBit = 'a' - 'A'

// anyDirectories is the component of a pattern that matches any number of components of a path.
const anyDirectories = "**"

// rangesByClass holds the first and the last byte of each range of a POSIX character class.
var rangesByClass = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

// pattern holds one glob for each component of a path. Unlike path.Match, and as in git, a glob matches bytes.
type pattern []string

func parsePattern(text string) pattern {
	if !strings.Contains(text, "/") {
		return pattern{anyDirectories, text}
	}
	globs := strings.Split(strings.TrimPrefix(text, "/"), "/")
	for index, glob := range globs {
		if len(glob) > len(anyDirectories) && strings.Trim(glob, "*") == "" {
			globs[index] = anyDirectories
		}
	}
	return globs
}

// matchesPath backtracks only to the last "**", so its time is quadratic at worst.
func (p pattern) matchesPath(names []string, ignoresCase bool) bool {
	globIndex, retryGlobIndex, retryNameIndex := 0, -1, 0
	for nameIndex := 0; nameIndex < len(names); {
		switch hasGlob := globIndex < len(p); {
		case hasGlob && p[globIndex] == anyDirectories:
			globIndex++
			retryGlobIndex, retryNameIndex = globIndex, nameIndex
		case hasGlob && matchesName(p[globIndex], names[nameIndex], ignoresCase):
			globIndex, nameIndex = globIndex+1, nameIndex+1
		case retryGlobIndex < 0:
			return false
		default:
			retryNameIndex++
			globIndex, nameIndex = retryGlobIndex, retryNameIndex
		}
	}
	return globIndex == len(p)
}

// matchesName ignores the case of ASCII letters as git does, and that of other letters by converting both sides.
func matchesName(glob, name string, ignoresCase bool) bool {
	isMultibyte := func(character rune) bool { return character >= utf8.RuneSelf }
	return matchesBytes(glob, name, ignoresCase) ||
		ignoresCase && strings.ContainsFunc(name, isMultibyte) && matchesBytes(strings.ToLower(glob), strings.ToLower(name), true)
}

// matchesBytes backtracks only to the last "*".
func matchesBytes(glob, name string, ignoresCase bool) bool {
	var retryGlob, retryName string
	for name != "" {
		if strings.HasPrefix(glob, "*") {
			glob = glob[1:]
			retryGlob, retryName = glob, name
			continue
		}
		remainder, isMatch := matchByte(glob, name[0])
		// A letter is a member of a set if either of its cases is.
		if lower := name[0] | caseBit; ignoresCase && 'a' <= lower && lower <= 'z' && isMatch == isNegatedSet(glob) {
			remainder, isMatch = matchByte(glob, name[0]^caseBit)
		}
		switch {
		case isMatch:
			glob, name = remainder, name[1:]
		case retryName == "":
			return false
		default:
			retryName = retryName[1:]
			glob, name = retryGlob, retryName
		}
	}
	return strings.Trim(glob, "*") == ""
}

func isNegatedSet(glob string) bool {
	return strings.HasPrefix(glob, "[!") || strings.HasPrefix(glob, "[^")
}

// matchByte compares value with the first element of glob, and returns the other elements.
func matchByte(glob string, value byte) (remainder string, isMatch bool) {
	switch {
	case strings.HasPrefix(glob, "?"):
		return glob[1:], true
	case isNegatedSet(glob):
		remainder, isMember, isValid := matchSet(glob[2:], value)
		return remainder, isValid && !isMember
	case strings.HasPrefix(glob, "["):
		remainder, isMember, isValid := matchSet(glob[1:], value)
		return remainder, isValid && isMember
	default:
		literal, remainder, isValid := cutLiteral(glob)
		return remainder, isValid && literal == value
	}
}

// matchSet reads a bracket expression from its first member through its closing bracket.
func matchSet(glob string, value byte) (remainder string, isMember, isValid bool) {
	for isFirst := true; isFirst || !strings.HasPrefix(glob, "]"); isFirst = false {
		var ranges string
		if ranges, glob, isValid = cutRanges(glob); !isValid {
			return "", false, false
		}
		for ; ranges != ""; ranges = ranges[2:] {
			isMember = isMember || ranges[0] == value || ranges[0] < value && value <= ranges[1]
		}
	}
	return glob[1:], isMember, true
}

// cutRanges returns the first member of a bracket expression in the form of rangesByClass.
func cutRanges(glob string) (ranges, remainder string, isValid bool) {
	if strings.HasPrefix(glob, "[:") {
		name, remainder, _ := strings.Cut(glob[2:], "]")
		if name, isClass := strings.CutSuffix(name, ":"); isClass {
			ranges, isValid = rangesByClass[name]
			return ranges, remainder, isValid
		}
	}
	first, remainder, isValid := cutLiteral(glob)
	last := first
	if strings.HasPrefix(remainder, "-") && !strings.HasPrefix(remainder, "-]") {
		last, remainder, isValid = cutLiteral(remainder[1:])
	}
	return string([]byte{first, last}), remainder, isValid
}

func cutLiteral(glob string) (literal byte, remainder string, isValid bool) {
	if glob = strings.TrimPrefix(glob, `\`); glob == "" {
		return 0, "", false
	}
	return glob[0], glob[1:], true
}
