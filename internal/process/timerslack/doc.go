// Package timerslack lets Linux end the process's short sleeps later. Whenever an idle
// process gets work, the Go runtime's monitor thread polls every 20 µs, which was 8% of
// the CPU time of a lightly loaded instance. See journal/server-cpu.md.
package timerslack
