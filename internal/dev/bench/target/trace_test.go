package target

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestClockOffsetIsThatOfTheFastestRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount := 0
		offset := MeasureClockOffset(t.Context(), func(context.Context) (time.Time, error) {
			if readCount++; readCount == 1 {
				return time.Time{}, errors.New("connection refused")
			}
			if readCount != 3 { // The request is queued, and its response is not.
				time.Sleep(time.Second)
			}
			time.Sleep(time.Millisecond)
			defer time.Sleep(time.Millisecond)
			return time.Now().Add(-time.Hour), nil
		})
		assert.Equal(t, -time.Hour, offset)
	})
}
