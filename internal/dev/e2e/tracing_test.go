package e2e

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

const traceID, parentSpanID = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"

func pushWithTraceParent(t *testing.T, cluster *Cluster, server *Server, flags string) {
	agent := InitRepository(t)
	agent.CommitFile("file", "content")
	agent.RunGit("-c", "http.extraHeader=traceparent: 00-"+traceID+"-"+parentSpanID+"-"+flags, "push", FormatRemote(server.URL, cluster.Token, NewRepositoryName()), "main")
}

func TestTraceParentReachesTheLogWithoutACollector(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	server := cluster.StartServer(t)
	pushWithTraceParent(t, cluster, server, "01")
	assert.Contains(t, server.WaitForLogLine(`"operation":"push"`), `"trace_id":"`+traceID+`"`)
	sendHTTPRequest(t, "GET", server.URL+"/api/v1/openapi.yaml", "", "", "Traceparent", "00-invalid")
	assert.NotContains(t, server.WaitForLogLine(`"operation":"api"`), "trace_id")
	requireFailure(t, cluster.NewWorkspace(t).TryPacklog("serve", "--listen", "127.0.0.1:0", "--otlp-endpoint", "collector:4318"), "must start with http")
}

func TestCollectorGetsThePhasesOfASampledPushBeforeTheServerExits(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var spans []*tracepb.Span
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var batch tracepb.TracesData
		assert.NoError(t, proto.Unmarshal(body, &batch))
		assert.Equal(t, []string{"/v1/traces", "application/x-protobuf", "a b"}, []string{request.URL.Path, request.Header.Get("Content-Type"), request.Header.Get("X-Key")})
		mutex.Lock()
		defer mutex.Unlock()
		spans = append(spans, batch.GetResourceSpans()[0].GetScopeSpans()[0].GetSpans()...)
	}))
	t.Cleanup(collector.Close)
	cluster, _ := startFixtureCluster(t)
	cluster.Env["OTEL_EXPORTER_OTLP_HEADERS"] = "x-key=a%20b"
	server := cluster.StartServer(t, "--otlp-endpoint", collector.URL+"/", "--drain-delay=0s")
	pushWithTraceParent(t, cluster, server, "00")
	pushWithTraceParent(t, cluster, server, "01")
	sendHTTPRequest(t, "GET", server.URL+"/api/v1/%ff", "", "")
	sendHTTPRequest(t, "GET", server.URL+"/readyz", "", "")
	server.StartDraining()
	require.Zero(t, server.Wait())

	mutex.Lock()
	defer mutex.Unlock()
	spansByName := map[string][]*tracepb.Span{}
	for _, span := range spans {
		spansByName[span.GetName()] = append(spansByName[span.GetName()], span)
		assert.NotContains(t, span.String(), cluster.Token)
	}
	assert.Empty(t, spansByName["other"], "health checks")
	require.Len(t, spansByName["api"], 1)
	assert.Contains(t, server.WaitForLogLine(`"operation":"api"`), hex.EncodeToString(spansByName["api"][0].GetTraceId()))
	require.Len(t, spansByName["push"], 1)
	push := spansByName["push"][0]
	assert.Equal(t, []string{traceID, parentSpanID}, []string{hex.EncodeToString(push.GetTraceId()), hex.EncodeToString(push.GetParentSpanId())})
	assert.Contains(t, push.String(), "packlog.repository")
	for phase := range strings.FieldsSeq("index validate commit") {
		require.Len(t, spansByName[phase], 1, phase)
		span := spansByName[phase][0]
		assert.Equal(t, push.GetSpanId(), span.GetParentSpanId())
		assert.IsNonDecreasing(t, []uint64{push.GetStartTimeUnixNano(), span.GetStartTimeUnixNano(), span.GetEndTimeUnixNano(), push.GetEndTimeUnixNano()})
	}
}
