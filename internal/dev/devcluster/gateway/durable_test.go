//go:build !nogateway

package gateway

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3response"
)

func TestObjectIsDurableBeforeAnyResponseShowsIt(t *testing.T) {
	const bucket, key, path = "bucket", "log/slot", "bucket/log/slot"
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir(bucket, 0o750))
	synctest.Test(t, func(t *testing.T) {
		files, err := posix.New(".", meta.XattrMeta{}, posix.PosixOpts{})
		require.NoError(t, err)
		syncedNames, syncResults := make(chan string), make(chan error)
		store := &durableBackend{leanBackend: leanBackend{files, bucket}, syncFile: func(file *os.File) error {
			syncedNames <- file.Name()
			return <-syncResults
		}}
		var responseCount atomic.Int64
		go func() {
			input := s3response.PutObjectInput{Bucket: new(bucket), Key: new(key), ContentLength: new(int64(4)), Body: strings.NewReader("data")}
			_, err := store.PutObject(t.Context(), input)
			assert.NoError(t, err)
			responseCount.Add(1)
		}()

		<-syncedNames
		assert.NoFileExists(t, path, "the content is synced before the file has a name")
		syncResults <- nil
		synctest.Wait()
		go func() {
			if output, err := store.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new(key)}); assert.NoError(t, err) {
				assert.NoError(t, output.Body.Close())
			}
			responseCount.Add(1)
		}()
		for _, expectedName := range []string{"bucket/log", "bucket", "."} {
			assert.Equal(t, expectedName, <-syncedNames)
			synctest.Wait()
			assert.Zero(t, responseCount.Load())
			syncResults <- nil
		}
		synctest.Wait()
		assert.EqualValues(t, 2, responseCount.Load())
	})
}
