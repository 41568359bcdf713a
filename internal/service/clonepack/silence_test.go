package clonepack_test

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// silenceRecorder measures the longest interval between two writes.
type silenceRecorder struct {
	content    bytes.Buffer
	writtenAt  time.Time
	maxSilence time.Duration
}

func (r *silenceRecorder) Write(data []byte) (int, error) {
	if len(data) > 0 {
		r.writtenAt, r.maxSilence = time.Now(), max(r.maxSilence, time.Since(r.writtenAt))
	}
	return r.content.Write(data)
}

// A balancer's idle timeout needs to exceed only the keepalive interval.
func TestCloneGetsKeepalivesWhileItWaitsForTheWriter(t *testing.T) {
	const keepaliveInterval = 130 * time.Millisecond
	for writerDelay, expectedSection := range map[time.Duration]string{time.Minute: "", 3 * keepaliveInterval: `[0-9a-f]{44} \S+\.pack\n`} {
		runOnServer(t, func(t *testing.T, s *server) {
			writer := startServer(t, s.store)
			pause := writer.PauseBefore(func(request objstore.Request) bool {
				return request.Kind == objstore.KindPut && strings.HasSuffix(request.Key, ".pack")
			})
			var writing sync.WaitGroup
			defer writing.Wait()
			writing.Go(func() { writer.createDemand(secretCommit) })
			<-pause.Reached
			writing.Go(func() {
				time.Sleep(writerDelay)
				pause.Resume()
			})
			service := uploadpack.NewService(uploadpack.Options{ClonePacks: s.packs, KeepaliveInterval: keepaliveInterval})
			request := append(pktline.AppendLine(nil, "command=fetch"), pktline.DelimiterPacket...)
			for _, line := range []string{"want " + secretCommit.ID.String(), "packfile-uris https", "done"} {
				request = pktline.AppendLine(request, line)
			}
			response := &silenceRecorder{writtenAt: time.Now()}

			err := service.ServeStateless(t.Context(), s.Open(project), uploadpack.Request{Version: protocol.Version2}, strings.NewReader(string(request)+pktline.FlushPacket), response)

			require.NoError(t, err)
			assert.LessOrEqual(t, response.maxSilence, keepaliveInterval)
			assert.Regexp(t, `^0012packfile-uris\n`+expectedSection+`0001000dpackfile\n`, response.content.String())
		})
	}
}
