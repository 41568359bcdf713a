package report

import (
	"bytes"
	"fmt"
)

// Breakdown divides a run's push latency by stage, and its store requests by kind of key.
type Breakdown struct {
	Pushes   []PushStages `json:"pushes,omitempty"`
	Requests []KeyTraffic `json:"requests"`
}

// PushStages holds the means of a group of pushes, in milliseconds.
type PushStages struct {
	Group string `json:"group"`
	Count int    `json:"count"`
	// Start is the time from the start of the run to the start of the push.
	Start         float64 `json:"start_ms"`
	Advertisement float64 `json:"advertisement_ms"`
	// Validation lasts from the POST to the start of the upload.
	Validation float64 `json:"validation_ms"`
	Upload     float64 `json:"upload_ms"`
	// Verdict lasts from the end of the upload to the client's "ok".
	Verdict float64 `json:"verdict_ms"`
}

// KeyTraffic counts the store requests of one method on one kind of key.
type KeyTraffic struct {
	Method        string `json:"method"`
	KeyKind       string `json:"key_kind"`
	Count         int    `json:"count"`
	NotFoundCount int    `json:"not_found_count"`
	FaultCount    int    `json:"fault_count"`
	Bytes         int64  `json:"bytes"`
}

func (b *Breakdown) appendTables(text *bytes.Buffer) {
	rows := []string{"pushes, mean ms\tcount\tstart\tadvertisement\tvalidation\tupload\tverdict\t"}
	for _, stages := range b.Pushes {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t",
			stages.Group, stages.Count, stages.Start, stages.Advertisement, stages.Validation, stages.Upload, stages.Verdict))
	}
	if len(b.Pushes) > 0 {
		appendRows(text, rows)
	}
	rows = []string{"store requests\tcount\tnot found\tfaults\tMB\t"}
	for _, traffic := range b.Requests {
		rows = append(rows, fmt.Sprintf("%s %s\t%d\t%d\t%d\t%.1f\t",
			traffic.Method, traffic.KeyKind, traffic.Count, traffic.NotFoundCount, traffic.FaultCount, float64(traffic.Bytes)/1e6))
	}
	appendRows(text, rows)
}
