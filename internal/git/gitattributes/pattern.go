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

// matchesPath compares each glob of pattern with a component of a path. Unlike path.Match, and as in git, a glob
// matches bytes. It backtracks only to the last "**", so its time is quadratic at worst.
func (l *lookup) matchesPath(pattern string, names []string) bool {
	lastName := names[len(names)-1]
	if !l.chargeSteps(1) || hasDifferentLastByte(pattern, lastName) || !l.chargeSteps(len(pattern)) {
		return false
	}
	if !strings.Contains(pattern, "/") {
		return l.matchesName(pattern, lastName)
	}
	pattern = strings.TrimPrefix(pattern, "/")
	globStart, retryGlobStart, retryNameIndex := 0, -1, 0
	for nameIndex := 0; nameIndex < len(names); {
		glob, _, _ := strings.Cut(pattern[min(globStart, len(pattern)):], "/")
		switch hasGlob := globStart <= len(pattern); {
		case !l.chargeSteps(1 + len(glob)):
			return false
		case len(glob) >= len(anyDirectories) && strings.Trim(glob, "*") == "":
			globStart += len(glob) + 1
			retryGlobStart, retryNameIndex = globStart, nameIndex
		case hasGlob && l.matchesName(glob, names[nameIndex]):
			globStart, nameIndex = globStart+len(glob)+1, nameIndex+1
		case retryGlobStart < 0:
			return false
		default:
			retryNameIndex++
			globStart, nameIndex = retryGlobStart, retryNameIndex
		}
	}
	return globStart > len(pattern)
}

// hasDifferentLastByte reports whether pattern ends in an ASCII letter, and name in another ASCII character in any case.
func hasDifferentLastByte(pattern, name string) bool {
	if pattern == "" || name == "" {
		return false
	}
	expected, actual := pattern[len(pattern)-1]|caseBit, name[len(name)-1]|caseBit
	return 'a' <= expected && expected <= 'z' && actual < utf8.RuneSelf && actual != expected
}

// matchesName ignores the case of ASCII letters as git does, and that of other letters by converting both sides.
func (l *lookup) matchesName(glob, name string) bool {
	isMultibyte := func(character rune) bool { return character >= utf8.RuneSelf }
	return l.matchesBytes(glob, name) ||
		l.ignoresCase && l.chargeSteps(len(name)) && strings.ContainsFunc(name, isMultibyte) && l.matchesBytes(strings.ToLower(glob), strings.ToLower(name))
}

// matchesBytes backtracks only to the last "*".
func (l *lookup) matchesBytes(glob, name string) bool {
	var retryGlob, retryName string
	for name != "" {
		if strings.HasPrefix(glob, "*") {
			glob = strings.TrimLeft(glob, "*")
			retryGlob, retryName = glob, name
			continue
		}
		remainder, isMatch := matchByte(glob, name[0])
		// A letter is a member of a set if either of its cases is.
		if lower := name[0] | caseBit; l.ignoresCase && 'a' <= lower && lower <= 'z' && isMatch == isNegatedSet(glob) {
			remainder, isMatch = matchByte(glob, name[0]^caseBit)
		}
		switch {
		case !l.chargeSteps(1 + len(glob) - len(remainder)):
			return false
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
		var isMatch bool
		if glob, isMatch, isValid = matchMember(glob, value); !isValid {
			return "", false, false
		}
		isMember = isMember || isMatch
	}
	return glob[1:], isMember, true
}

// matchMember compares value with the first member of a bracket expression, and returns the other members.
func matchMember(glob string, value byte) (remainder string, isMatch, isValid bool) {
	if strings.HasPrefix(glob, "[:") {
		name, remainder, _ := strings.Cut(glob[2:], "]")
		if name, isClass := strings.CutSuffix(name, ":"); isClass {
			ranges, isValid := rangesByClass[name]
			for ; ranges != ""; ranges = ranges[2:] {
				isMatch = isMatch || ranges[0] <= value && value <= ranges[1]
			}
			return remainder, isMatch, isValid
		}
	}
	first, remainder, isValid := cutLiteral(glob)
	last := first
	if strings.HasPrefix(remainder, "-") && !strings.HasPrefix(remainder, "-]") {
		last, remainder, isValid = cutLiteral(remainder[1:])
	}
	return remainder, first == value || first < value && value <= last, isValid
}

func cutLiteral(glob string) (literal byte, remainder string, isValid bool) {
	if glob = strings.TrimPrefix(glob, `\`); glob == "" {
		return 0, "", false
	}
	return glob[0], glob[1:], true
}
