# K23: the page's double-click test and the test of silent callers each failed once

- **State:** fixed
- **Test:** `tests/page/slips.js`, "signs nothing on the second half of a double click or a double tap"
- **Found by:** a model that reviewed the tests

The double-click test was repeated on 7457b59, three networks at a time, on a loaded machine, each time with a new offer. It failed 3 of its first 11
runs. The fault was the test's: it looked for its offer by pressing "Worse", and never turned back. If it passed the offer's page before the offer was
listed or drawn, it waited on the last page for good. In the suite that takes a dearer row, which the maker's tests post beside it. The loop's own
offers were such rows.

The test now has the browser leave all other rows out of the node's book, so nothing is paged. Its clicks and its assertion are the same. It then
passed 201 of 201 runs. The test that cancels an offer from the book paged in the same way, and has the same fix.

The test also paused the page's clock at a moment that a busy browser could have passed already. That was not seen, and it now tries again.

The test of silent callers passed 200 of 200 runs on a loaded machine. Its one failure was during a host's start, and it has waited for the host since
db31430.
