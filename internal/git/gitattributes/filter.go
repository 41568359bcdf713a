// Package gitattributes finds the paths to which .gitattributes files assign filter=lfs. See gitattributes(5).
package gitattributes

import (
	"path"
	"slices"
	"strconv"
	"strings"
)

// classReplacer translates character classes for path.Match. git-lfs writes a space as "[[:space:]]".
var classReplacer = strings.NewReplacer("[!", "[^", "[:space:]", " \t\r\n", "[:digit:]", "0-9", "[:alpha:]", "a-zA-Z", "[:alnum:]", "a-zA-Z0-9")

// FilterRules is the lines that mention the filter attribute in the files of a directory and its ancestors. Nil has no rules.
type FilterRules struct {
	parent *FilterRules
	// prefix is the path of the directory with a trailing slash, or "" for the root.
	prefix string
	rules  []filterRule
	// isLFSByMacro has the macros that mention the filter attribute.
	isLFSByMacro map[string]bool
}

type filterRule struct {
	components []string
	isLFS      bool
}

// AddFile returns r extended by content, the file in the directory prefix, which is "" or ends in a slash.
func (r *FilterRules) AddFile(prefix string, content []byte) *FilterRules {
	added := &FilterRules{parent: r, prefix: prefix, isLFSByMacro: map[string]bool{}}
	if r != nil {
		added.isLFSByMacro = r.isLFSByMacro
	}
	text := strings.TrimPrefix(string(content), "\ufeff")
	for line := range strings.Lines(text) {
		pattern, attributes := splitLine(line)
		if name, isMacro := strings.CutPrefix(pattern, "[attr]"); isMacro && prefix == "" {
			if isLFS, found := added.findFilter(attributes); found {
				added.isLFSByMacro[name] = isLFS
			}
		}
	}
	for line := range strings.Lines(text) {
		pattern, attributes := splitLine(line)
		if isLFS, found := added.findFilter(attributes); found && !strings.HasPrefix(pattern, "[attr]") {
			if !strings.Contains(pattern, "/") {
				pattern = "**/" + pattern
			}
			added.rules = append(added.rules, filterRule{strings.Split(classReplacer.Replace(strings.TrimPrefix(pattern, "/")), "/"), isLFS})
		}
	}
	return added
}

func splitLine(line string) (pattern, attributes string) {
	line = strings.TrimSpace(line)
	if quoted, err := strconv.QuotedPrefix(line); err == nil && line[0] == '"' {
		pattern, _ = strconv.Unquote(quoted)
		return pattern, line[len(quoted):]
	}
	if index := strings.IndexAny(line, " \t"); index > 0 && line[0] != '#' {
		return line[:index], line[index:]
	}
	return "", ""
}

func (r *FilterRules) findFilter(attributes string) (isLFS, found bool) {
	for attribute := range strings.FieldsSeq(attributes) {
		if value, isMacro := r.isLFSByMacro[attribute]; isMacro {
			isLFS, found = value, true
		} else if name, _, _ := strings.Cut(strings.TrimLeft(attribute, "-!"), "="); name == "filter" {
			isLFS, found = attribute == "filter=lfs", true
		}
	}
	return isLFS, found
}

// HasLFSFilter reports whether the file filePath has filter=lfs, with or without git's setting core.ignoreCase.
func (r *FilterRules) HasLFSFilter(filePath string) bool {
	return r.evaluateRules(filePath, strings.Clone) || r.evaluateRules(filePath, strings.ToLower)
}

func (r *FilterRules) evaluateRules(filePath string, normalizeCase func(string) string) bool {
	for file := r; file != nil; file = file.parent {
		relativePath, isInside := strings.CutPrefix(filePath, file.prefix)
		if !isInside {
			continue
		}
		names := strings.Split(normalizeCase(relativePath), "/")
		for _, rule := range slices.Backward(file.rules) {
			if rule.matchesPath(names, normalizeCase) {
				return rule.isLFS
			}
		}
	}
	return false
}

// matchesPath backtracks only to the last "**", so its time is quadratic at worst.
func (r filterRule) matchesPath(names []string, normalizeCase func(string) string) bool {
	componentIndex, retryComponentIndex, retryNameIndex := 0, -1, 0
	for nameIndex := 0; nameIndex < len(names); {
		isMatch := false
		if componentIndex < len(r.components) {
			isMatch, _ = path.Match(normalizeCase(r.components[componentIndex]), names[nameIndex]) // As in git, an invalid pattern matches nothing.
		}
		switch {
		case isMatch && r.components[componentIndex] == "**":
			componentIndex++
			retryComponentIndex, retryNameIndex = componentIndex, nameIndex
		case isMatch:
			componentIndex, nameIndex = componentIndex+1, nameIndex+1
		case retryComponentIndex < 0:
			return false
		default:
			retryNameIndex++
			componentIndex, nameIndex = retryComponentIndex, retryNameIndex
		}
	}
	return componentIndex == len(r.components)
}
