package sshserver

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/transport/tracing"
)

// maxWriteSize is the most bytes that a client must accept within one idle timeout.
const maxWriteSize = 256 << 10

// maxHookDuration limits the wait for the commands of a push whose client still answers.
const maxHookDuration = 24 * time.Hour

const keepaliveRequestType = "keepalive@openssh.com"

// session is one SSH channel, which runs one command. Its Read and Write
// close it if the client makes no progress for the idle timeout.
type session struct {
	*connection
	channel     ssh.Channel
	gitProtocol string
	// closeIdle is called after the idle timeout.
	closeIdle func()
	hasRead   bool
	isReading atomic.Bool
	// accessErr is set once the credential is revoked or removed.
	accessErr atomic.Pointer[error]
	// waitMeter, if not nil, charges a push until its commands arrive. The pack then has its own charge.
	waitMeter *admission.Meter

	// The fields below are for the log.
	operation  string
	repository string
	actor      string
	// A command may read in another goroutine than it writes in.
	bytesRead, bytesWritten atomic.Int64
}

func (s *session) startIdleTimer() *time.Timer {
	return time.AfterFunc(s.options.IdleTimeout, s.closeIdle)
}

// trackActivity counts s as active until it times out or end is called. A client need not
// confirm that a channel is closed, so a timeout ends the connection once no session is active.
func (s *session) trackActivity(cancelCommand context.CancelFunc) (end func()) {
	s.activeSessionCount.Add(1)
	ended, deactivate := make(chan struct{}), sync.OnceFunc(func() { s.activeSessionCount.Add(-1) })
	s.closeIdle = func() {
		deactivate()
		cancelCommand()
		go s.channel.Close() // It blocks while the client does not read.
		for s.activeSessionCount.Load() > 0 {
			select {
			case <-ended:
				return
			case <-time.After(s.options.IdleTimeout):
			}
		}
		s.disconnect()
	}
	return func() {
		deactivate()
		close(ended)
	}
}

func (s *session) Read(buffer []byte) (int, error) {
	if accessErr := s.accessErr.Load(); accessErr != nil {
		return 0, *accessErr
	}
	s.isReading.Store(true)
	defer s.isReading.Store(false)
	if s.operation == operationPush && !s.hasRead {
		s.hasRead = true
		defer s.waitMeter.Close()
		defer s.startHookTimer()()
	} else {
		defer s.startIdleTimer().Stop()
	}
	count, err := s.limited.ReadPayload(s.channel, buffer)
	s.bytesRead.Add(int64(count))
	if accessErr := s.accessErr.Load(); accessErr != nil && err != nil {
		err = *accessErr
	}
	return count, err
}

// startHookTimer starts an idle timer that each answer to a keepalive request resets. Before
// the commands of a push, git is silent while its pre-push hook runs, which uploads the Git LFS objects.
func (s *session) startHookTimer() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer, deadline := s.startIdleTimer(), time.Now().Add(maxHookDuration)
	var mutex sync.Mutex
	go func() {
		for ctxtime.Sleep(ctx, s.options.IdleTimeout/3); ctx.Err() == nil && !time.Now().After(deadline); ctxtime.Sleep(ctx, s.options.IdleTimeout/3) {
			if _, err := s.channel.SendRequest(keepaliveRequestType, true, nil); err != nil {
				return
			}
			mutex.Lock()
			if timer.Stop() {
				timer.Reset(s.options.IdleTimeout)
			}
			mutex.Unlock()
		}
	}()
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		cancel()
		timer.Stop()
	}
}

func (s *session) Write(data []byte) (int, error) {
	timer := s.startIdleTimer()
	defer timer.Stop()
	total := 0
	for total < len(data) {
		count, err := s.channel.Write(data[total:min(len(data), total+maxWriteSize)])
		total += count
		s.bytesWritten.Add(int64(count))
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer current.trackActivity(cancel)()
	commandLine, isStarted := current.readCommandLine(requests)
	if !isStarted {
		return
	}
	defer c.endRequest()
	if c.limited.StartRequest() != nil {
		return
	}
	go func() {
		ssh.DiscardRequests(requests)
		cancel()
	}()
	// Git's protocols have no keepalive before an advertisement or during a negotiation.
	stopKeepalive := protocol.StartKeepalive(protocol.DefaultKeepaliveInterval, func() error {
		_, err := channel.SendRequest(keepaliveRequestType, false, nil)
		return err
	})
	var exit struct{ Status uint32 }
	if !current.runAndLog(ctx, commandLine) {
		exit.Status = 1
	}
	defer current.startIdleTimer().Stop()
	stopKeepalive() // It blocks while the client does not read.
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
	requestID := fmt.Sprintf("%016x", rand.Uint64())
	ctx, recorded := trace.Start(ctx, requestID)
	err := s.runRecovering(ctx, commandLine)
	summary := recorded.Finish()
	s.options.OnCommand(s.operation, err == nil, summary.GetDuration())
	level, attributes := slog.LevelInfo, []slog.Attr{
		slog.String("request_id", requestID),
		slog.String("operation", s.operation),
		slog.Int64("bytes_read", s.bytesRead.Load()),
		slog.Int64("bytes_written", s.bytesWritten.Load()),
		slog.String("remote_address", s.remoteAddress),
		slog.String("repository", s.repository),
		slog.String("actor", s.actor),
	}
	if err != nil {
		level, attributes = slog.LevelWarn, append(attributes, slog.String("error", err.Error()))
	}
	finished := tracing.Request{Name: s.operation, Summary: summary, HasFailed: err != nil}
	s.options.Logger.LogAttrs(ctx, level, "SSH command", s.options.Traces.ExportRequest(finished, append(attributes, summary.GetAttributes()...))...)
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
