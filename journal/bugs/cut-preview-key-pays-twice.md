# cut-preview-key-pays-twice: a preview's key that has lost eight letters pays again

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key` and `crates/wallet/tests/trading/versions.rs::a_key_that_has_lost_either_end_or_both_is_refused_by_a_wallet_that_never_saw_it`
- **Found by:** a model that followed up leads

The last 105 letters of a used key were taken for a new bare key.

**Cause.** A cut key was known only by its prefix or its checksum.

**Fix.** The manual lets a bare key be any text without `kstkey1`. So a preview's key now repeats that mark after every 13 letters, and ends with it.
Every wallet refuses any 7 letters or more from either end, and any 26 from the middle, without knowing the key.

A shorter piece is a bare key, and a wallet now [refuses those](../no-bare-keys.md). The rules that knew such a piece by what it spelt, or by the keys that the file had used, are gone.

**Cost.** A payment's key has 176 letters, where it had 113. Release 0.5.0 refuses the new keys.

| Earlier attempt | Why it failed |
|---|---|
| Refuse every key with 64 varied letters of Bech32 | Clients' own keys may have them |
| Refuse a long bare key that holds a used one | [So may numbered keys](numbered-key-reads-as-cut.md) |

**What remains.** A wallet that was declared the only copy takes any text without the mark as a new key. That includes under 7 letters from an end, under 26 from the middle, or the end of a key from 0.5.0.

**A second reader upholds what remains.** A piece without the mark is text that a client could have chosen, and refusing it [refused such clients' keys](numbered-key-reads-as-cut.md).
