# cut-preview-key-pays-twice: a preview's key that has lost eight letters pays again

- **State:** open
- **Test:** `crates/wallet/tests/trading/versions.rs::no_part_of_a_previews_key_places_its_order_again`
- **Found by:** a model that followed up leads

The last 105 letters of a used key were taken for a new bare key.

**Cause.** A cut key was known only by its prefix or its checksum.

**Fix.** A new bare key is refused if it has 64 varied letters of Bech32 in a row, or a run of 12 or more that is part of a preview's key that this file has used. A preview's key is refused if its end has been used as a bare key. A shorter piece of a key that the file has never seen still counts as a bare key.

**What remains.** A piece of under 64 letters of a key that this wallet file never saw still counts as a bare key, as does any piece of under 12. No expected failure shows that yet.
