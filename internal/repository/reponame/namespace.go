package reponame

import (
	"fmt"
	"path"
	"strings"
)

// ParseNamespace returns the normalized namespace of NAMESPACE, NAMESPACE/ or NAMESPACE/*.
func ParseNamespace(text string) (string, error) {
	example, err := Parse(strings.TrimRight(strings.TrimSuffix(strings.TrimSpace(text), "/*"), "/") + "/name")
	if err != nil {
		return "", fmt.Errorf("invalid namespace %.120q: expected the part of a name before the slash", text)
	}
	return path.Dir(string(example)), nil
}

// GetNamespace returns the part of n before the slash.
func (n Name) GetNamespace() string {
	namespace, _, _ := strings.Cut(string(n), "/")
	return namespace
}
