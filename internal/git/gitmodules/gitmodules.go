// Package gitmodules finds the settings of a .gitmodules file that git fsck
// refuses, because they have made a recursive clone run commands, write outside
// the work tree or send credentials to another host.
package gitmodules

import (
	"fmt"
	"regexp"
	"strings"
)

const (
	// MaxSize limits a .gitmodules file. It has room for about 10,000 submodules.
	MaxSize = 1 << 20
	// maxVariableLength keeps the time linear, since each variable repeats its section's name.
	maxVariableLength = 1024
)

var (
	dangerousName = regexp.MustCompile(`^$|(^|[/\\])\.\.($|[/\\])`)
	// decodedURL matches the URLs whose percent escapes git decodes.
	decodedURL = regexp.MustCompile(`^(\.\.?[/\\]|git://|(https?|ftps?):(:|//))`)
	lineFeed   = regexp.MustCompile(`\n|%0[aA]`)
	// hostReplacingURL matches a relative URL that overwrites the host of the superproject's URL.
	hostReplacingURL = regexp.MustCompile(`^(\.[/\\])*\.\.[/\\](\.\.?[/\\])*[:/]`)
)

// Validate returns an error that names the first dangerous setting of content.
// A syntax error is accepted: it occurs in real histories, and git reads no further.
func Validate(content []byte) error {
	for _, p := range newParsers(string(content)) {
		if err := validateVariables(p); err != nil {
			return err
		}
	}
	return nil
}

func validateVariables(p parser) error {
	for variable, value := range parseVariables(p) {
		if len(variable) > maxVariableLength {
			return fmt.Errorf("variable name %.80q exceeds the limit of %d bytes", variable, maxVariableLength)
		}
		rest, isSubmodule := strings.CutPrefix(cutAtNUL(variable), "submodule.")
		separator := strings.LastIndexByte(rest, '.')
		if !isSubmodule || separator < 0 {
			continue
		}
		name, key := rest[:separator], rest[separator+1:]
		if dangerousName.MatchString(name) {
			return fmt.Errorf("disallowed submodule name %.200q", name)
		}
		if isDangerousValue(key, cutAtNUL(value)) {
			return fmt.Errorf("disallowed submodule %s %.200q", key, value)
		}
	}
	return nil
}

// cutAtNUL returns what git, which holds text in C strings, sees of it.
func cutAtNUL(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

func isDangerousValue(key, value string) bool {
	switch key {
	case "url":
		return strings.HasPrefix(value, "-") || decodedURL.MatchString(value) && lineFeed.MatchString(value) ||
			hostReplacingURL.MatchString(value) || isInvalidCurlURL(value)
	case "path":
		return strings.HasPrefix(value, "-")
	case "update":
		return strings.HasPrefix(value, "!")
	}
	return false
}
