package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestBreakdownMatchesEachPushWithTheUploadOfItsInstance(t *testing.T) {
	at := time.UnixMilli
	uploadKey := keys.Upload{HasPack: true}.GetKey("acme/web")
	pushes := []pushTrace{
		{Address: "host:2", Start: at(10), PostStart: at(70), End: at(500)},
		{Address: "host:1", Start: at(30), PostStart: at(80), End: at(300)},
	}
	requests := []faultproxy.TraceEntry{
		{Kind: "PUT", Key: uploadKey, Client: "instance-0", Start: at(90), End: at(140), BytesWritten: 7},
		{Kind: "PUT", Key: uploadKey, Client: "instance-1", Start: at(200), End: at(240), BytesWritten: 8},
		{Kind: "GET", Key: keys.GetSlotKey("acme/web", 1), Client: "instance-1", Start: at(80), Status: 404},
	}
	matchUploads(pushes, requests, []string{"http://host:1", "http://host:2"})
	assert.Equal(t, []report.PushStages{
		{Group: "all", Count: 2, Start: 20, Advertisement: 55, Validation: 70, Upload: 45, Verdict: 210},
		{Group: "slowest 5%", Count: 1, Start: 10, Advertisement: 60, Validation: 130, Upload: 40, Verdict: 260},
	}, summarizeStages(at(0), pushes))
	assert.Equal(t, []report.KeyTraffic{
		{Method: "PUT", KeyKind: "uploads/", Count: 2, Bytes: 15},
		{Method: "GET", KeyKind: "log/slots", Count: 1, NotFoundCount: 1},
	}, summarizeKeyTraffic(requests))
}
