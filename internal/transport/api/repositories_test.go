package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPatternWithoutWildcardSelectsOnlyItsName(t *testing.T) {
	for prefix, expected := range map[string][]string{
		"":          {"acme/app/", "acme/lib-"},
		"acme/app":  {"acme/app/"},
		"acme/app-": nil,
		"acme/l":    {"acme/lib-"},
	} {
		assert.Equal(t, expected, narrowPrefix(prefix, []string{"acme/app", "acme/lib-*"}), prefix)
	}
}
