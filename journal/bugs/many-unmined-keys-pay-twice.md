# many-unmined-keys-pay-twice: an older folder repeats keyed payments if over 1,024 are unmined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`
- **Found by:** a model that tested the fixes

With 1,100 keyed payments in the mempool, a folder that was put back signed 76 of them again. A provider lists at most 1,024 tags for the [survey](put-back-folder-forgets-an-unmined-order.md), and the wallet took a full list for a whole one.

A full list still refuses the keys that it has, but no longer counts as the provider's answer. A copy therefore takes no new key until enough of those payments are mined.

While most providers' lists are full, no other list admits a key either: `a_liars_short_list_admits_no_key_while_most_lists_are_cut_off`. Beside a majority of liars, this is [an order that no provider shows](disk-image-pays-bare-key-twice.md).

**Since then.** A known copy [refuses new bare keys](../idempotency-keys.md), and so has no survey of its own.
