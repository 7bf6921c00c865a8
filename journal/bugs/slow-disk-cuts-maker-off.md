# slow-disk-cuts-maker-off: a slow disk at posting leaves a quote listed but unreachable

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/hosts.rs::a_maker_whose_calls_leave_late_can_be_traded_with`
- **Found by:** a model that tested laptops behind faulty routers

With 1.2 s for each sync, a quote could not be reached for about seven blocks.

**Cause.** A host had 2 s to take the maker in, counted from the start of the turn. The call left only once the wallet was saved, so every host counted as having refused until the next rotation.

**Fix.** After 2 s the maker asks other hosts too, and a late answer still fills a free place. A maker with no host asks again every 10 s. A taker whose syncs take 1.2 or 4 s was also tried, and its orders filled.
