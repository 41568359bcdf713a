package report

import (
	"bytes"
	"fmt"
	"slices"
)

// CauseTraffic is the store traffic that the instances attribute to one cause.
type CauseTraffic struct {
	Cause string `json:"cause"`
	// ReadCount counts GETs and LISTs, and WriteCount all other requests.
	ReadCount    int64 `json:"read_count"`
	WriteCount   int64 `json:"write_count"`
	BytesRead    int64 `json:"bytes_read"`
	BytesWritten int64 `json:"bytes_written"`
}

// Add adds the counts of other to t.
func (t *CauseTraffic) Add(other CauseTraffic) {
	t.ReadCount += other.ReadCount
	t.WriteCount += other.WriteCount
	t.BytesRead += other.BytesRead
	t.BytesWritten += other.BytesWritten
}

// Causes divides the store traffic of a run by cause.
type Causes struct {
	// PushCount and PushedBytes count the acknowledged pushes to the measured repository, and their packs. P is their quotient.
	PushCount   int64          `json:"push_count"`
	PushedBytes int64          `json:"pushed_bytes"`
	Traffic     []CauseTraffic `json:"traffic"`
}

// GetTotal returns the traffic of all causes.
func (c *Causes) GetTotal() CauseTraffic {
	total := CauseTraffic{Cause: "total"}
	for _, traffic := range c.Traffic {
		total.Add(traffic)
	}
	return total
}

// ToPushSizes returns byteCount for each push, in units of P.
func (c *Causes) ToPushSizes(byteCount int64) float64 {
	return float64(byteCount) / float64(c.PushedBytes)
}

func (c *Causes) appendTable(text *bytes.Buffer) {
	pushCount := float64(c.PushCount)
	rows := []string{fmt.Sprintf("cause; P = %.1f KB\tMB read\tMB written\tP read\tP written\treads per push\twrites per push\t", float64(c.PushedBytes)/pushCount/1e3)}
	for _, traffic := range append(slices.Clip(c.Traffic), c.GetTotal()) {
		rows = append(rows, fmt.Sprintf("%s\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t",
			traffic.Cause, float64(traffic.BytesRead)/1e6, float64(traffic.BytesWritten)/1e6,
			c.ToPushSizes(traffic.BytesRead), c.ToPushSizes(traffic.BytesWritten),
			float64(traffic.ReadCount)/pushCount, float64(traffic.WriteCount)/pushCount))
	}
	appendRows(text, rows)
}
