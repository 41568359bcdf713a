// Package commitload holds tests that run the commit path of many instances under
// open-loop load, in virtual time, and assert its latency and request counts.
// CPU time is free there, so the figures are those of the protocol alone.
package commitload
