package s3store

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestOriginalTimeIsThatOfRcloneOrElseTheListedOne(t *testing.T) {
	listedAt := time.Unix(1_800_000_000, 0)
	for value, expected := range map[string]time.Time{
		"": listedAt, "2017-09-24 19:53:52": listedAt, "1700000000000000000": listedAt,
		"1700000000": time.Unix(1_700_000_000, 0), "1700000000.25": time.Unix(1_700_000_000, 250_000_000),
	} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", "d41d8cd98f00b204e9800998ecf8427e")
			response.Header().Set(originalTimeHeader, value)
		})
		originalTime, err := objstore.ReadOriginalTime(t.Context(), store.retrier.Wrap(store), objstore.ObjectInfo{Key: "key", ModifiedAt: listedAt})
		require.NoError(t, err)
		assert.WithinDuration(t, expected, originalTime, 0, value)
	}
}
