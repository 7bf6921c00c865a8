# cut-preview-key-pays-twice: a preview's key that has lost eight letters pays again

- **State:** open
- **Test:** `crates/wallet/tests/trading/versions.rs::no_part_of_a_previews_key_places_its_order_again`
- **Found by:** a model that followed up leads

The last 105 letters of a used key were taken for a new bare key.

**Cause.** A cut key was known only by its prefix or its checksum.

**Fix.** A new bare key is refused in three cases:

- It has a stretch of 12 letters or more that is part of a preview's key that this file has used.
- It has one of 24 or more that spells seven bytes of the node's run, or of one of the wallet's txids. Every piece of 64 letters does that, in any copy that knows the key's coin.
- It and a used bare key each consist of 24 or more letters of Bech32, are not hexadecimal, and one holds the other.

A preview's key is refused if its end, or any 24 letters of it, have been used as a bare key.
`two_pieces_of_one_previews_key_pay_once_in_either_order` and `a_clients_own_key_is_taken_whatever_its_letters` test the rest.

**What failed.** A first fix refused every key with 64 varied letters of Bech32, though clients' own keys may have them. It also let two pieces of one key pay twice.

**What remains.** A piece that spells neither a txid nor the run is a bare key to a disk image that never saw its key, until the order is mined. A piece of under 12 letters is one to any wallet. Such a piece is random text, as a client's own key is.
`a_disk_image_pays_nothing_for_the_last_letters_of_an_unmined_orders_key` is its expected failure. A check letter after every few letters would mark longer pieces of new keys, and has not been tried.

## Second reading

The argument holds for short pieces and for keys already given out, since any short text is a valid bare key. It does not hold for long pieces of new keys, which a repeated mark would show.
