// Package businessday runs the daily work of payment firms against validator processes, through the command line as
// the user documentation describes it.
//
// It reads and writes payment files with its own code, so that a defect in the product's cannot cancel out.
package businessday
