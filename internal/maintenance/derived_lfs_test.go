package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestLFSClientMarkersExpireRegardlessOfTheGracePeriod(t *testing.T) {
	for isRejected, lifetime := range map[bool]time.Duration{false: time.Hour, true: 30 * 24 * time.Hour} {
		info, policy := objstore.ObjectInfo{Key: keys.GetLFSClientKey("acme/app", "agent", isRejected), ModifiedAt: time.Now()}, Policy{Grace: time.Second}
		assert.False(t, isDerivedKeyExpired(info, policy, info.ModifiedAt.Add(lifetime-time.Minute)))
		assert.True(t, isDerivedKeyExpired(info, policy, info.ModifiedAt.Add(lifetime+time.Minute)))
	}
}
