// Package monitor records what one machine does during a benchmark: its CPU, disk and network use,
// and the request log lines of its instances. It serves both over HTTP, and changes nothing.
package monitor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	samplingInterval = 50 * time.Millisecond
	// maxSampleCount keeps the samples of two hours.
	maxSampleCount = int(2 * time.Hour / samplingInterval)

	clockPath     = "/clock"
	recordingPath = "/recording"
)

// Options describes a machine.
type Options struct {
	Role string `help:"Name of the machines that the report averages, such as instances or store." default:"instances"`
	Logs string `help:"Directory with the standard error of each instance, as NAME.log." type:"existingdir" placeholder:"DIR"`
}

// Recording is what a machine did during one run.
type Recording struct {
	Role string `json:"role"`
	// Samples is empty on a system without /proc.
	Samples  []Sample      `json:"samples"`
	Requests []RequestLine `json:"requests,omitempty"`
}

type monitor struct {
	Options
	mutex   sync.Mutex
	samples []Sample
}

// Serve samples the machine and answers a Client on listener, until ctx is canceled.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	m := &monitor{Options: options}
	go m.sampleMachine(ctx)
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+clockPath, func(response http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(response).Encode(time.Now()) })
	mux.HandleFunc("GET "+recordingPath, m.serveRecording)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (m *monitor) sampleMachine(ctx context.Context) {
	for ticks := time.Tick(samplingInterval); ; {
		if sample, err := readSample(); err == nil {
			m.mutex.Lock()
			m.samples = append(m.samples[max(len(m.samples)+1-maxSampleCount, 0):], sample)
			m.mutex.Unlock()
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (m *monitor) serveRecording(response http.ResponseWriter, request *http.Request) {
	period, err := time.ParseDuration(request.FormValue("period"))
	prefix := request.FormValue("request_id_prefix")
	if err != nil || prefix == "" {
		http.Error(response, "expected the query parameters period, a duration, and request_id_prefix", http.StatusBadRequest)
		return
	}
	m.mutex.Lock()
	recording := Recording{Role: m.Role, Samples: m.samples[findSample(m.samples, time.Now().Add(-period)):]}
	m.mutex.Unlock()
	if recording.Requests, err = readRequestLines(m.Logs, prefix); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(response).Encode(recording) // Only a disconnected client fails.
}

// Client reads the monitor at URL.
type Client struct{ URL string }

// ReadClock returns the time on the monitor's machine.
func (c Client) ReadClock(ctx context.Context) (now time.Time, err error) {
	err = c.getJSON(ctx, clockPath, &now)
	return now, err
}

// ReadRecording returns the samples of the last period, and the lines of the requests whose ID starts with requestIDPrefix.
func (c Client) ReadRecording(ctx context.Context, period time.Duration, requestIDPrefix string) (recording Recording, err error) {
	query := url.Values{"period": {period.String()}, "request_id_prefix": {requestIDPrefix}}
	err = c.getJSON(ctx, recordingPath+"?"+query.Encode(), &recording)
	return recording, err
}

func (c Client) getJSON(ctx context.Context, path string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(strings.TrimSpace(c.URL), "/")+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("monitor: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, err := io.ReadAll(response.Body)
		return errors.Join(fmt.Errorf("monitor: GET %s: %s: %s", request.URL, response.Status, strings.TrimSpace(string(message))), err)
	}
	return json.NewDecoder(response.Body).Decode(result)
}
