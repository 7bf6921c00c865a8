# dropped-list-cannot-be-bumped: A list that a fee spike evicts can't be sped up, and its bump is paid for nothing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/list_fees.rs::a_bump_of_any_part_brings_back_a_list_that_mempools_have_dropped`
- **Found by:** a model that played a desk's week

A fee spike evicted a list of two transactions. One bump added a child that no full node could take, and the next was refused. After the spike the child was mined too, for 40 times the list's fees.

**Cause.** A bump always chose a child if a later item spent the change. Full nodes weigh each transaction alone, so a child can't bring back a parent that is under their floor. Nothing dropped the refused child.

**Fix.** If providers refuse a part for its fee, a bump of it or of any later part signs the list anew from that part on, in one write and under the same items. Each new part spends the change of the new part before it,
so no chain holds two versions. A child that providers refuse is never sent again and holds no coin. Its refusal has its parents sent at once, so the next bump knows of their eviction.

A single payment whose change a later order has spent is replaced in the same case, and its preview names the orders that this stops. Those are not signed anew, since their keys may name the old change, and another copy would then call them expired.
A bump of such a later order is refused, and names the item to bump.

**Cost.** The wallet hears of an eviction only at the next block. A bump before that still adds a child, which costs nothing and has to be repeated.
