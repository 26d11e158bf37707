// Package incident holds scripted tests only. Each TestIncident function constructs, in the deterministic
// simulation, one failure trace that has lost data in another replicated store or in a draft of Salvor's
// protocol, and checks the outcome through the operator and client interfaces.
//
// The flag -seeds sets the number of seeds of each script. A failed script prints its trace.
package incident
