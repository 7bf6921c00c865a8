# upgrade-refuses-paid-lists-key: after an upgrade, the repeat of a paid list read as a plain refusal

- **State:** fixed
- **Test:** `tests/launch/shops.rs::one_order_pays_two_hundred_payees_in_one_block`
- **Found by:** a model that tested the operators' tools

0.5.0 paid a list under the heading `address,withdrawal`. After the upgrade, the same command and key got only a complaint about the heading. Its owner might then pay it under a new key.

**Cause.** The list was read before its key was looked up, and the reader has become stricter.

**Fix.** Under a key that has placed an order, a refused list is read without its headings, and compared with that order. A first fix only named the item in the refusal, which a program would still take for a failure.
