package ledger

import "errors"

// VerifyFiles reads the checkpoint's parts and the ID indexes in full, which Open does not, and returns one
// error for each damaged file. Call it before the first Commit.
func (l *Ledger) VerifyFiles() (err error) {
	if manifest := l.files.checkpoint.Load(); manifest != nil {
		for _, part := range manifest.ListParts() {
			if part.kind == partSegment {
				_, partErr := l.files.readPartFile(part)
				err = errors.Join(err, partErr)
			}
		}
	}
	for _, index := range l.getContents().indexes {
		err = errors.Join(err, index.VerifyRuns())
	}
	return err
}
