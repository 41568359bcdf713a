// Package mailmap maps the names and emails of commits to their current ones. See gitmailmap(5).
package mailmap

import (
	"bytes"
	"cmp"
	"strings"
)

const (
	// memoryPerByte covers the file, its copy as a string, and the keys in lower case.
	memoryPerByte = 5
	// memoryPerEntry covers a slot of a growing map.
	memoryPerEntry = 400
)

// EstimateMemory bounds the memory of content and of its Map. An entry needs a line with a ">".
func EstimateMemory(content []byte) int64 {
	entryCount := min(bytes.Count(content, []byte("\n"))+1, bytes.Count(content, []byte(">")))
	return memoryPerByte*int64(len(content)) + memoryPerEntry*int64(entryCount)
}

// Map holds the entries of a .mailmap file. The zero value maps nothing.
type Map struct {
	byEmail map[string]identity
	// byIdentity has priority over byEmail. The keys of both are in lower case.
	byIdentity map[identity]identity
}

// identity has an empty field for a part that a mapping keeps.
type identity struct{ name, email string }

// Parse ignores the lines of content that git ignores.
func Parse(content string) Map {
	m := Map{map[string]identity{}, map[identity]identity{}}
	for line := range strings.Lines(content) {
		proper, rest, found := cutIdentity(line)
		if !found || proper.email == "" || line[0] == '#' {
			continue
		}
		stored, _, found := cutIdentity(rest)
		if !found {
			stored.email, proper.email = proper.email, ""
		}
		if key := (identity{foldCase(stored.name), foldCase(stored.email)}); key.name != "" {
			m.byIdentity[key] = proper
		} else {
			earlier := m.byEmail[key.email]
			m.byEmail[key.email] = identity{cmp.Or(proper.name, earlier.name), cmp.Or(proper.email, earlier.email)}
		}
	}
	return m
}

// MapSignature returns the value of an author or committer header with the mapped name and email.
func (m Map) MapSignature(signature []byte) []byte {
	stored, rest, _ := cutIdentity(string(signature))
	proper, found := m.byIdentity[identity{foldCase(stored.name), foldCase(stored.email)}]
	if !found {
		proper = m.byEmail[foldCase(stored.email)]
	}
	if proper == (identity{}) {
		return signature
	}
	return []byte(cmp.Or(proper.name, stored.name) + " <" + cmp.Or(proper.email, stored.email) + ">" + rest)
}

// cutIdentity parses "NAME <EMAIL>" at the start of text.
func cutIdentity(text string) (_ identity, rest string, found bool) {
	name, rest, _ := strings.Cut(text, "<")
	email, rest, found := strings.Cut(rest, ">")
	if !found {
		return identity{}, "", false
	}
	return identity{strings.Trim(name, " \t\r\n"), email}, rest, true
}

// foldCase changes only ASCII letters, as git does.
func foldCase(text string) string {
	folded := []byte(text)
	for index, value := range folded {
		if 'A' <= value && value <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return string(folded)
}
