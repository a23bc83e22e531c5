package idindex

import "errors"

// VerifyRuns reads every page of every run, and returns one error for each damaged run. No background job
// may be running.
func (x *Index) VerifyRuns() (err error) {
	for _, r := range x.getRuns() {
		err = errors.Join(err, r.verifyPages())
	}
	return err
}

func (r *run) verifyPages() (err error) {
	pagesPerRead := bufferBytes / r.pageBytes
	buffer := make([]byte, pagesPerRead*r.pageBytes)
	for page := 0; page < r.getPageCount() && err == nil; page += pagesPerRead {
		err = r.readPages(page, buffer[:min(pagesPerRead, r.getPageCount()-page)*r.pageBytes])
	}
	return err
}
