# cut-preview-key-pays-twice: a preview's key that has lost eight letters pays again

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/versions.rs::a_key_that_has_lost_either_end_or_both_is_refused_by_a_wallet_that_never_saw_it`. `a_disk_image_pays_nothing_for_a_few_letters_from_the_middle_of_that_key` is expected to fail
- **Found by:** a model that followed up leads

The last 105 letters of a used key were taken for a new bare key.

**Cause.** A cut key was known only by its prefix or its checksum.

**Fix.** The manual lets a bare key be any text without `kstkey1`. So a preview's key now repeats that mark after every 13 letters, and ends with it.
Every wallet refuses any 7 letters or more from either end, and any 26 from the middle, without knowing the key.

The earlier rules stay for shorter pieces, and for keys that 0.5.0 gave out. A new bare key is refused if 12 of its letters are part of a preview's key that this file has used,
or if 24 spell part of the node's run or of one of the wallet's txids. A preview's key is refused if its end, or any 24 letters of it, have been used as a bare key.

**Cost.** A payment's key has 176 letters, where it had 113. Release 0.5.0 refuses the new keys.

| Earlier attempt | Why it failed |
|---|---|
| Refuse every key with 64 varied letters of Bech32 | Clients' own keys may have them |
| Refuse a long bare key that holds a used one | [So may numbered keys](numbered-key-reads-as-cut.md) |

**What remains.** A piece with no whole mark is a bare key to a copy that never saw its key. That takes under 7 letters from an end, under 26 from the middle, or a key from 0.5.0.

No fix is possible for that. The manual promises to take every such text as a bare key. A copy that has never seen the preview has the same file, chain and request
whether a client made the text up or cut it from a key. In the first case it must pay. More marks would shorten the 26 letters, but the longest key already has 200 bytes.

A second reader upheld that argument.
