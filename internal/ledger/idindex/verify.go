package idindex

import "errors"

// VerifyRuns reads every page of every run, and returns one error for each damaged run. No background job
// may be running.
func (x *Index) VerifyRuns() (err error) {
	for _, r := range x.getRuns() {
		buffer := make([]byte, r.pageBytes)
		var runErr error
		for page := 0; page < r.getPageCount() && runErr == nil; page++ {
			runErr = r.readPages(page, buffer)
		}
		err = errors.Join(err, runErr)
	}
	return err
}
