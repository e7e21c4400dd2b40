// Package simulation runs a scenario's whole cluster in virtual time, on one
// goroutine, with a result that depends only on the scenario and its seed.
//
// Links, replication, distribution and admission are the product's own code.
// The network is the emulator's. Processors, disks, hosts and viewers are
// models. docs/reference/simulation.md lists what each model leaves out.
package simulation
