package devcluster

import (
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// processGroup ties child processes to the life of this one. Its leader is a
// shell that kills the group when its input closes, which the kernel does even
// if this process dies of SIGKILL. That also ends stopped children, and those
// that are not packlog.
type processGroup struct {
	leader *exec.Cmd
	input  io.Closer
}

func startProcessGroup() (*processGroup, error) {
	// A group with a stopped member gets SIGHUP when it is orphaned.
	leader := exec.Command("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := leader.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := leader.Start(); err != nil {
		return nil, fmt.Errorf("start the process group leader: %w", err)
	}
	return &processGroup{leader: leader, input: input}, nil
}

func (g *processGroup) startMember(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.leader.Process.Pid}
	return command.Start()
}

func (g *processGroup) killMembers() {
	_ = g.input.Close()
	_ = g.leader.Wait()
}

// StartDaemon starts command, which runs until stop is called or this process dies.
func StartDaemon(command *exec.Cmd) (stop func(), _ error) {
	group, err := startProcessGroup()
	if err != nil {
		return nil, err
	}
	if err := group.startMember(command); err != nil {
		group.killMembers()
		return nil, err
	}
	return func() {
		group.killMembers()
		_ = command.Wait()
	}, nil
}
