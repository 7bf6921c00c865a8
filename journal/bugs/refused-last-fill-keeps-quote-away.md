# refused-last-fill-keeps-quote-away: a quote whose last fill providers refused did not come back

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/making.rs::a_quote_comes_back_when_a_fill_fails_and_no_fork_can_overfill_it`
- **Found by:** a model that reviewed the project's checks

A liar's early refusal had opened a new item for a quote that was rightly filled. The cure was to ignore all refusals of a last fill, and the test's
case for it was removed. A maker with no fee budget never cancels such a fill, so its quote would have stayed away for good.

The quote now comes back if the fill is refused once a block has gone by without it. The case is back in the test, and the test of the early refusal
is unchanged.
