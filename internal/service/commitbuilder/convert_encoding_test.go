package commitbuilder_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

func TestOnlyAConversionOfTheEncodingReservesMemory(t *testing.T) {
	var objects repotest.Objects
	objects.AddTree()
	signature := object.Signature{Name: "C", Email: "c@example.com", Time: time.Unix(1e9, 0)}
	for unit, expectsReservation := range map[string]bool{"ab": false, "a\x00": true} {
		hasReserved := false
		_, err := commitbuilder.Build(t.Context(), objects.OpenView(t), commitbuilder.Request{
			Author: signature, Committer: signature, Message: "m",
			Changes: []commitbuilder.Change{
				{Path: ".gitattributes", Content: []byte("file working-tree-encoding=UTF-16LE\n")}, {Path: "file", Content: bytes.Repeat([]byte(unit), 100_000)},
			},
			ReserveMemory: func(int64) error {
				hasReserved = true
				return nil
			},
		})
		require.NoError(t, err)
		assert.Equal(t, expectsReservation, hasReserved, "%q", unit)
	}
}
