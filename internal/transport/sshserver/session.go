package sshserver

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"golang.org/x/crypto/ssh"
)

// maxWriteSize is the most bytes that a client must accept within one idle timeout.
const maxWriteSize = 256 << 10

// session is one SSH channel, which runs one command. Its Read and Write
// disconnect a client that makes no progress for the idle timeout.
type session struct {
	*connection
	channel     ssh.Channel
	gitProtocol string

	// The fields below are for the log.
	operation  string
	repository string
	actor      string
}

func (s *session) startIdleTimer() *time.Timer {
	return time.AfterFunc(s.options.IdleTimeout, s.disconnect)
}

func (s *session) Read(buffer []byte) (int, error) {
	defer s.startIdleTimer().Stop()
	return s.channel.Read(buffer)
}

func (s *session) Write(data []byte) (int, error) {
	timer := s.startIdleTimer()
	defer timer.Stop()
	total := 0
	for total < len(data) {
		count, err := s.channel.Write(data[total:min(len(data), total+maxWriteSize)])
		total += count
		if err != nil {
			return total, err
		}
		timer.Reset(s.options.IdleTimeout)
	}
	return total, nil
}

func (c *connection) serveSession(ctx context.Context, request ssh.NewChannel) {
	channel, requests, err := request.Accept()
	if err != nil {
		return
	}
	current := &session{connection: c, channel: channel, operation: "other"}
	commandLine, isStarted := current.readCommandLine(requests)
	if !isStarted {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		ssh.DiscardRequests(requests)
		cancel()
	}()
	var exit struct{ Status uint32 }
	if !current.runAndLog(ctx, commandLine) {
		exit.Status = 1
	}
	defer current.startIdleTimer().Stop()
	_ = channel.CloseWrite()
	_, _ = channel.SendRequest("exit-status", false, ssh.Marshal(exit))
	_ = channel.Close()
	// The client has all of the output once it has closed the channel too.
	<-ctx.Done()
}

// readCommandLine handles requests until one starts a command. A shell has an empty command line.
func (s *session) readCommandLine(requests <-chan *ssh.Request) (commandLine string, isStarted bool) {
	defer s.startIdleTimer().Stop()
	for request := range requests {
		var variable struct{ Name, Value string }
		var command struct{ Line string }
		switch {
		case request.Type == "env" && ssh.Unmarshal(request.Payload, &variable) == nil && variable.Name == "GIT_PROTOCOL":
			s.gitProtocol = variable.Value
			_ = request.Reply(true, nil)
		case request.Type == "shell", request.Type == "exec" && ssh.Unmarshal(request.Payload, &command) == nil:
			_ = request.Reply(true, nil)
			return command.Line, true
		default:
			_ = request.Reply(false, nil)
		}
	}
	return "", false
}

func (s *session) runAndLog(ctx context.Context, commandLine string) (succeeded bool) {
	start := time.Now()
	err := s.runRecovering(ctx, commandLine)
	duration := time.Since(start)
	s.options.OnCommand(s.operation, err == nil, duration)
	level, attributes := slog.LevelInfo, []any{
		"request_id", fmt.Sprintf("%016x", rand.Uint64()),
		"operation", s.operation,
		"duration_ms", float64(duration.Microseconds()) / 1000,
		"remote_address", s.remoteAddress,
		"repository", s.repository,
		"actor", s.actor,
	}
	if err != nil {
		level, attributes = slog.LevelWarn, append(attributes, "error", err)
	}
	s.options.Logger.Log(ctx, level, "SSH command", attributes...)
	return err == nil
}

// runRecovering confines a panic to its command, as net/http does for a request.
func (s *session) runRecovering(ctx context.Context, commandLine string) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	return s.runCommand(ctx, commandLine)
}
