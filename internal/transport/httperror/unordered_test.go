package httperror_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

func TestUnorderedChangeAsksForARetry(t *testing.T) {
	status, message := httperror.Describe(fmt.Errorf("update refs: %w", commit.ErrUnorderedChange))
	assert.Equal(t, http.StatusServiceUnavailable, status)
	assert.Contains(t, message, "nothing was applied")
}
