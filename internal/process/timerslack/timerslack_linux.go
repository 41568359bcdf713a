package timerslack

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// slack is the resolution of the runtime's timers in an idle process.
const slack = time.Millisecond

// Raise executes the program again with a larger timer slack, unless it has that already.
// A thread can set only its own slack, and the monitor thread starts before main.
// Call it from an init function, which runs on the main thread. If it fails, the process runs on unchanged.
func Raise() {
	if hasSlack() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	// The kernel ignores that call under a real-time policy, where the program would restart for ever.
	if executable, err := os.Executable(); err == nil && hasSlack() {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

func hasSlack() bool {
	current, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(current) >= slack
}
