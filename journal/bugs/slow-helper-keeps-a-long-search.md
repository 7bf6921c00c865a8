# slow-helper-keeps-a-long-search: a helper that gives each block just in time keeps a search from quicker ones

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_slow_helper_gives_way_to_a_quick_one`
- **Found by:** a model that read the code; it has not been shown on real nodes

One liar made a wallet read every block whole, and a second gave each block after 19 s. Two years would have taken 55 days.

**Cause.** A wallet kept its helper until a call failed.

**Fix.** There are [no long searches by whole blocks](../hearings.md) any more. In any other search, a helper that takes over 5 s hands its work to another that has not failed in the last minute.
