// Package statements imports a pacs.008 file on a network of real processes, and reads the payee's camt.053 with
// third-party parsers. Run `npm ci` in this directory first; without that, the test skips.
package statements
