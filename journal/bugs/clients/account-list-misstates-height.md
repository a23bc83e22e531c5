# A page of accounts had several heights

`account-list-misstates-height` was found by an independent test of the command line, by a model. `account list` counted money twice under one height.
A proven page includes closed accounts, so `ListAccounts` filled it from further answers and returned the first one's height for all.

A page now comes from one answer. A short one is requested again with a larger limit, and only a range without any open account is continued.

Cost: where many accounts are closed, a page can be shorter than its limit. Test: `TestAccountPageHasOneHeight`.
