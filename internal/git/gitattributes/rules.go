// Package gitattributes evaluates .gitattributes files. See gitattributes(5).
package gitattributes

import (
	"slices"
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

// binaryMacro is the only built-in macro.
var binaryMacro = []assignment{{"diff", Value{State: Unset}}, {"merge", Value{State: Unset}}, {"text", Value{State: Unset}}}

// Rules holds the files of a directory and of its ancestors. It is immutable, and nil has no rules.
type Rules struct {
	parent *Rules
	// prefix is the path of the directory with a trailing slash, or "" for the root.
	prefix string
	rules  []rule
	// macros is that of the root directory, the only one that may define any.
	macros map[string][]assignment
}

type rule struct {
	pattern     pattern
	assignments []assignment
}

// AddFile returns r extended by content, the file in the directory prefix, which is "" or ends in a slash.
func (r *Rules) AddFile(prefix string, content []byte) *Rules {
	added := &Rules{parent: r, prefix: prefix, macros: map[string][]assignment{"binary": binaryMacro}}
	if r != nil && prefix != "" {
		added.macros = r.macros
	}
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		subject, assignments, isValid := parseLine(line)
		macroName, isMacro := strings.CutPrefix(subject, "[attr]")
		switch {
		case !isValid:
		case !isMacro || macroName == "":
			added.rules = append(added.rules, rule{parsePattern(subject), assignments})
		case prefix == "":
			added.macros[macroName] = assignments
		}
	}
	return added
}

// GetValue returns the value of the attribute name for the file filePath.
func (r *Rules) GetValue(filePath, name string) Value {
	return r.evaluateRules(filePath, name, false)
}

// HasLFSFilter reports whether the file filePath has filter=lfs, with or without git's setting core.ignoreCase.
func (r *Rules) HasLFSFilter(filePath string) bool {
	return r.GetValue(filePath, "filter").Text == "lfs" || r.evaluateRules(filePath, "filter", true).Text == "lfs"
}

// evaluateRules visits the rules in order of precedence: the innermost file first, and its last line first.
func (r *Rules) evaluateRules(filePath, name string, ignoresCase bool) Value {
	values := map[string]Value{}
	for file := r; file != nil; file = file.parent {
		relativePath, isInside := strings.CutPrefix(filePath, file.prefix)
		if !isInside {
			continue
		}
		components := strings.Split(relativePath, "/")
		for _, rule := range slices.Backward(file.rules) {
			if !rule.pattern.matchesPath(components, ignoresCase) {
				continue
			}
			r.addMissingValues(values, rule.assignments)
			if value, isDecided := values[name]; isDecided {
				return value
			}
		}
	}
	return Value{}
}

// addMissingValues applies the assignments whose attributes values lacks, and expands each macro that it sets.
func (r *Rules) addMissingValues(values map[string]Value, assignments []assignment) {
	for stack := slices.Clone(assignments); len(stack) > 0; {
		last := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if _, isDecided := values[last.name]; isDecided {
			continue
		}
		if values[last.name] = last.value; last.value.State == Set {
			stack = append(stack, r.macros[last.name]...)
		}
	}
}
