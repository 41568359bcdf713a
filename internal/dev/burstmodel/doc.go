// Package burstmodel runs bursts of real pushes and clones on many nodes in virtual
// time. CPU time and bandwidth are free there, so its tests pin round trips,
// requests and bytes, on any machine. With -v they print their figures.
// The variable BURSTMODEL_SEED selects other arrivals and latencies.
package burstmodel
