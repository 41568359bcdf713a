package monitor

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/veltrane/packlog/internal/process/trace"
)

const (
	logExtension  = ".log"
	maxLineLength = 16 << 20
)

// RequestLine is part of an instance's log line for one request. Its durations are in milliseconds.
type RequestLine struct {
	// Instance is the name of the log file, without its extension.
	Instance        string                  `json:"instance"`
	RequestID       string                  `json:"request_id"`
	Operation       string                  `json:"operation"`
	Duration        float64                 `json:"duration_ms"`
	Phases          map[trace.Phase]float64 `json:"phases_ms"`
	StoreRetryCount int                     `json:"store_retries,omitempty"`
	Slot            uint64                  `json:"slot,omitempty"`
	Upload          string                  `json:"upload,omitempty"`
}

// readRequestLines returns nothing if directory is empty.
func readRequestLines(directory, requestIDPrefix string) (lines []RequestLine, _ error) {
	if directory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if instance, isLog := strings.CutSuffix(entry.Name(), logExtension); isLog {
			if lines, err = appendRequestLines(lines, filepath.Join(directory, entry.Name()), instance, requestIDPrefix); err != nil {
				return nil, fmt.Errorf("read the log of %s: %w", instance, err)
			}
		}
	}
	return lines, nil
}

// appendRequestLines skips a line that is incomplete, because its instance was killed or is writing it.
func appendRequestLines(lines []RequestLine, path, instance, requestIDPrefix string) ([]RequestLine, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	marker := []byte(`"msg":"request","request_id":"` + requestIDPrefix)
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxLineLength)
	for scanner.Scan() {
		line := RequestLine{Instance: instance}
		if bytes.Contains(scanner.Bytes(), marker) && json.Unmarshal(scanner.Bytes(), &line) == nil {
			lines = append(lines, line)
		}
	}
	return lines, scanner.Err()
}
