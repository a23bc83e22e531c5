package idindex

import "errors"

// VerifyRuns reads every page of every run, and returns one error for each damaged run. No background job
// may be running.
func (x *Index) VerifyRuns() (err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	buffer, entries := make([]byte, pageBytes), make([]uint64, 0, pageEntries)
	for _, r := range x.runs {
		var runErr error
		for page := 0; page < r.getPageCount() && runErr == nil; page++ {
			_, runErr = r.readPages(page, buffer, entries)
		}
		err = errors.Join(err, runErr)
	}
	return err
}
