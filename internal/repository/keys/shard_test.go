package keys

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Version 1 ignores a key under uploads/ unless its name has a number before the first "-".
func TestVersion1ParsesOnlyKeysOfShard0(t *testing.T) {
	for shard := range UploadShardCount {
		key := Upload{Shard: shard, Base: 1, Expiry: 17, HasPack: true}.GetKey(repository)
		baseDigits, _, _ := strings.Cut(path.Base(key), "-")
		_, isParsed := parseNumber(baseDigits)
		assert.Equal(t, shard == 0, isParsed, key)
	}
}
