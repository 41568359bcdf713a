package httperror_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

func TestDamagedLogIsNamedAsTheCause(t *testing.T) {
	status, message := httperror.Describe(fmt.Errorf("read slot 3: %w", repostate.ErrDamaged))
	assert.Equal(t, http.StatusInternalServerError, status)
	assert.Contains(t, message, "damaged")
}
