// Package statuspage tests the status page of real validators in a browser.
package statuspage
