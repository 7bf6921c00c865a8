# concurrent-takers-share-makers-change: takers that came at once paid the same two keys of the maker's

- **State:** fixed
- **Test:** `crates/market/tests/market/live.rs::takers_who_come_together_pay_different_keys`
- **Found by:** a model that checked a record of clients' calls

Four swaps that began together all paid one key, and left their change on one other.

**Cause.** A share names the next keys without handing them out, since asking costs a stranger nothing.

**Fix.** A share passes over the keys in the shares that the maker keeps for other takers, up to 11 ahead. It still hands out none.
