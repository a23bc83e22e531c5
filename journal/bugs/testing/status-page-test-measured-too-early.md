# A test of the status page failed on a busy machine

A full run of the tests at a load average of 100 found it, once.

`TestStatusPageShowsNoOldRateInAStallAndTheAgeOfStaleFigures` expects the page after its second poll. It read the page after 2.5 s of the browser's virtual time, and the page then
still showed its first report. That time can advance while a response is on its way. The test now waits until the page has the text of a failed poll.
