package report

import (
	"bytes"
	"fmt"
)

// Breakdown divides a run's push latency by stage, and its store requests by kind of key.
type Breakdown struct {
	// PushCount counts all pushes. Pushes and TimeTable are nil if none of them has complete records.
	PushCount int          `json:"push_count"`
	Pushes    []PushStages `json:"pushes,omitempty"`
	TimeTable *TimeTable   `json:"time_table,omitempty"`
	Requests  []KeyTraffic `json:"requests"`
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
	switch table := b.TimeTable; {
	case table != nil:
		fmt.Fprintf(text, "  time table: runs %d; pushes with complete records %d of %d\n", table.RunCount, table.PushCount, b.PushCount)
		table.appendTables(text)
	case b.PushCount > 0:
		text.WriteString("  no time table: no push was found in the instances' logs with its slot; see --monitor-url\n")
	}
	text.WriteString("\n")
	rows := []string{"store requests\tcount\tnot found\tfaults\tMB\t"}
	for _, traffic := range b.Requests {
		rows = append(rows, fmt.Sprintf("%s %s\t%d\t%d\t%d\t%.1f\t",
			traffic.Method, traffic.KeyKind, traffic.Count, traffic.NotFoundCount, traffic.FaultCount, float64(traffic.Bytes)/1e6))
	}
	appendRows(text, rows)
}
