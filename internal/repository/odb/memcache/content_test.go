package memcache_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/odb/memcache"
)

func TestContentCacheKeepsOnlyRecentlyUsedEntries(t *testing.T) {
	const reusedKey, unusedKey = 0, 1
	cache := memcache.NewContentCache[int](10 << 10)
	cache.Set(reusedKey, []byte("reused"))
	for key := unusedKey; key <= 20; key++ {
		cache.Set(key, make([]byte, 1<<10))
		content, _ := cache.Get(reusedKey)
		assert.Equal(t, "reused", string(content))
	}
	_, isFound := cache.Get(unusedKey)
	assert.False(t, isFound)
}
