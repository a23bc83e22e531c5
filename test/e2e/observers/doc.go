// Package observers tests observers with real processes.
package observers
