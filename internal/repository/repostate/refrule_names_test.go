package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNewRuleRequiresNoChecksWhoseRefsExcludeEachOther(t *testing.T) {
	for _, checks := range [][]string{{"ci", "ci/lint"}, {"a/b/c", "other", "a"}} {
		rules := []RefRule{{Pattern: "refs/heads/main", RequiredChecks: checks}}
		assert.False(t, CheckRefRules(rules).IsAccepted(), checks)
		assert.True(t, new(Settings).checkRefRules(rules).IsAccepted(), "a stored slot keeps its verdict")
	}
	assert.True(t, CheckRefRules([]RefRule{{Pattern: "refs/heads/main", RequiredChecks: []string{"ci", "ci-lint", "test/a", "test/b"}}}).IsAccepted())
}
