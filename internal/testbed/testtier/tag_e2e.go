//go:build e2e

package testtier

const hasE2ETag = true
