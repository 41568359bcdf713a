package logreader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOldHeadIsABaseOnlyInABurstWithoutFences(t *testing.T) {
	burst := &repostate.State{Metadata: repostate.Metadata{Stamp: repostate.Stamp{Combining: true}}}
	assert.InDelta(t, float64(logwriter.MaxBurstBaseAge), float64((&Position{State: burst}).getMaxBaseAge()), 0)
	for _, current := range []Position{{State: &repostate.State{}}, {State: burst, floorRaisedAt: time.Now()}} {
		assert.InDelta(t, float64(logruntime.MaxBaseAge), float64(current.getMaxBaseAge()), 0)
	}
}
