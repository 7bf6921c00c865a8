# slow-helper-keeps-a-long-search: a helper that gives each block just in time keeps a search from quicker ones

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_helper_that_dawdles_does_not_keep_a_long_search_from_a_quick_one`
- **Found by:** a model that read the code; it has not been shown on real nodes

One liar makes a wallet [read every block whole](false-commitment-holds-long-search.md). A second gives each true block after 19 s. The wallet reads four at a time, so the million blocks of two years take about 55 days, with no balance meanwhile. No figure is wrong.

**The cause.** A wallet keeps its helper until a call fails. An honest helper's ration turns some calls away, and the liar turns none away, so the search comes to rest on the liar. In the test it asks for 403 blocks in 2,000 s, beside a helper that answers in 0.1 s.

**Why it is open.** A fixed turn for each helper would let liars interrupt the only honest one, and each of their failures adds a pause of up to ten minutes. The wallet should instead try a second helper beside a slow one, and keep the quicker.
