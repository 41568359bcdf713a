package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// runTrace is the content of the file of Options.Trace.
type runTrace struct {
	Start    time.Time               `json:"start"`
	Pushes   []pushTrace             `json:"pushes"`
	Requests []faultproxy.TraceEntry `json:"requests"`
}

// runWithBreakdown calls work and, if the options ask for it, sets run.Breakdown.
func (h *Harness) runWithBreakdown(ctx context.Context, server target.Target, run *report.Run, work func()) (err error) {
	if h.pushTracer == nil || run.Server == target.PeerName {
		work()
		return nil
	}
	var trace runTrace
	trace.Requests, err = h.cluster.TraceStore(ctx, func() error {
		h.pushTracer.takeTraces()
		trace.Start = time.Now()
		work()
		trace.Pushes = h.pushTracer.takeTraces()
		return nil
	})
	if err != nil {
		return err
	}
	matchUploads(trace.Pushes, trace.Requests, server.GetEndpoints().InstanceURLs)
	run.Breakdown = &report.Breakdown{Pushes: summarizeStages(trace.Start, trace.Pushes), Requests: summarizeKeyTraffic(trace.Requests)}
	if h.options.Trace == "" {
		return nil
	}
	encoded, err := json.Marshal(trace)
	if err != nil {
		return err
	}
	return os.WriteFile(h.options.Trace, encoded, 0o600)
}

// summarizeKeyTraffic returns the most frequent kind of request first.
func summarizeKeyTraffic(requests []faultproxy.TraceEntry) (rows []report.KeyTraffic) {
	for _, request := range requests {
		keyKind := GetKeyKind(request.Key)
		index := slices.IndexFunc(rows, func(row report.KeyTraffic) bool { return row.Method == request.Kind && row.KeyKind == keyKind })
		if index < 0 {
			index, rows = len(rows), append(rows, report.KeyTraffic{Method: request.Kind, KeyKind: keyKind})
		}
		row := &rows[index]
		row.Count++
		row.Bytes += request.BytesRead + request.BytesWritten
		if request.Status == http.StatusNotFound {
			row.NotFoundCount++
		} else if request.Fault != faultproxy.FaultNone {
			row.FaultCount++
		}
	}
	slices.SortStableFunc(rows, func(left, right report.KeyTraffic) int { return cmp.Compare(right.Count, left.Count) })
	return rows
}

// GetKeyKind returns the root of key, and the component after the repository's name unless that holds a number.
func GetKeyKind(key string) string {
	components := strings.Split(key, "/")
	if len(components) < 4 || strings.ContainsAny(components[3], "0123456789") {
		return components[0] + "/"
	}
	return components[0] + "/" + components[3]
}
