package timetable

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// addKeyTraffic counts requests in rows, and returns the most frequent kind of request first.
func addKeyTraffic(rows []report.KeyTraffic, requests []faultproxy.TraceEntry) []report.KeyTraffic {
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
