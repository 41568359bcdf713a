package revwalk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseFilterNormalizes(t *testing.T) {
	for specification, equivalent := range map[string]string{
		"blob:limit=0":                             "blob:none",
		"blob:limit=2K":                            "blob:limit=2048",
		"blob:limit=1g":                            "blob:limit=1024m",
		"combine:tree:3+tree:2+tree:4":             "tree:2",
		"combine:blob%3Anone+tree:0":               "tree:0",
		"combine:combine:tree:1%2Btree:2+tree:1":   "tree:1",
		"combine:object:type=commit+blob:limit=0k": "object:type=commit",
	} {
		actual, err := ParseFilter(specification)
		require.NoError(t, err)
		expected, err := ParseFilter(equivalent)
		require.NoError(t, err)
		assert.Equal(t, expected, actual, specification)
	}
}

func TestParseFilterRejects(t *testing.T) {
	for _, specification := range []string{
		"", "blob:some", "blob:limit=", "blob:limit=-1", "blob:limit=1kk", "blob:limit=9999999999999g", "tree:x",
		"object:type=link", "sparse:oid=main:file", "combine:", "combine:tree:1+", "combine:%zz",
		strings.Repeat("combine:", 200) + "tree:1",
	} {
		_, err := ParseFilter(specification)
		assert.Error(t, err, specification)
	}
}
