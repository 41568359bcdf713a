package auth

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
)

// AllRepositories is the repository pattern that matches every name.
const AllRepositories = "*"

var repositoryPatternSyntax = regexp.MustCompile(`^(\*|[A-Za-z0-9._*-]+/[A-Za-z0-9._*-]+)$`)

// normalizeRepositoryPattern applies the normalization of repository names to pattern.
func normalizeRepositoryPattern(pattern string) (string, error) {
	trimmed := strings.Trim(pattern, "/ ")
	hasEmptyComponent := trimmed == AllRepositories && strings.Contains(pattern, "/") // As in "$TENANT/*" with an empty variable.
	if hasEmptyComponent || !repositoryPatternSyntax.MatchString(trimmed) {
		return "", fmt.Errorf("invalid repository pattern %.220q: expected NAMESPACE/NAME, NAMESPACE/* or *", pattern)
	}
	return strings.TrimSuffix(strings.ToLower(trimmed), ".git"), nil
}

// matchAnyPattern serves repository names too: both kinds of pattern have the same wildcard.
func matchAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return refname.Match(pattern, text) })
}

// SplitPatternList splits list at each comma that no backslash escapes, and removes the backslash before any other comma.
// It keeps empty elements, so that an empty list is refused as an invalid pattern.
func SplitPatternList(list string) (patterns []string) {
	var pattern []byte
	for index := 0; index < len(list); index++ {
		switch {
		case list[index] == ',':
			patterns, pattern = append(patterns, string(pattern)), nil
		case strings.HasPrefix(list[index:], `\,`):
			pattern, index = append(pattern, ','), index+1
		case strings.HasPrefix(list[index:], `\\`):
			pattern, index = append(pattern, `\\`...), index+1
		default:
			pattern = append(pattern, list[index])
		}
	}
	return append(patterns, string(pattern))
}
