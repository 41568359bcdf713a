// Package gitattributes evaluates .gitattributes files. See gitattributes(5).
package gitattributes

import (
	"bytes"
	"strings"
)

// FileName is the name of the file that holds the rules of a directory.
const FileName = ".gitattributes"

// State says whether and how an attribute applies to a path.
type State uint8

// The states follow the spellings "!name", "name", "-name" and "name=text".
const (
	Unspecified State = iota
	Set
	Unset
	SetToText
)

// Value is the value of an attribute for a path.
type Value struct {
	State State
	// Text is empty unless State is SetToText.
	Text string
}

// MemoryPerByte is the memory that one byte of a file needs while it is parsed, as Rules, and in a lookup.
const MemoryPerByte = 20

// binaryMacro is the only built-in macro.
const binaryMacro = "-diff -merge -text"

// Rules holds the files of a directory and of its ancestors. It is immutable, and nil has no rules.
type Rules struct {
	parent *Rules
	// prefix is the path of the directory with a trailing slash, or "" for the root.
	prefix string
	// text holds the unquoted pattern and the assignments of each of rules, which has the order of sortRules.
	text  string
	rules []rule
	// macros is that of the root directory, the only one that may define any. Its values are assignments.
	macros map[string]string
}

// AddFile returns r extended by content, the file in the directory prefix, which is "" or ends in a slash.
func (r *Rules) AddFile(prefix string, content []byte) *Rules {
	const minRuleSize = len("a b\n")
	added := &Rules{parent: r, prefix: prefix, macros: map[string]string{"binary": binaryMacro}}
	if r != nil && prefix != "" {
		added.macros = r.macros
	}
	var text strings.Builder
	text.Grow(len(content))
	added.rules = make([]rule, 0, 1+min(bytes.Count(content, []byte("\n")), len(content)/minRuleSize))
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		subject, assignments, isValid := parseLine(line)
		macroName, isMacro := strings.CutPrefix(subject, "[attr]")
		switch {
		case !isValid:
		case isMacro && macroName != "":
			if prefix == "" {
				added.macros[macroName] = assignments
			}
		case assignments != "":
			start := text.Len()
			text.WriteString(subject)
			text.WriteString(assignments)
			added.rules = append(added.rules, rule{computePatternKey(subject), uint32(start), uint32(start + len(subject)), uint32(text.Len())})
		}
	}
	added.text = text.String()
	sortRules(added.rules)
	return added
}
