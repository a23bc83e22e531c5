// Package restarts tests real validator processes across restarts: on a minimal quorum that nothing polls, and under
// load with the race detector.
package restarts
