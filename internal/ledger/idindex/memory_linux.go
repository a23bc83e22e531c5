package idindex

import "golang.org/x/sys/unix"

// requestHugePages spares each probe of a large filter a walk of the page tables.
func requestHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) } // Advice only.
