# busy-keys-get-no-opening: nobody can stand in for a wallet whose keys have over 300,000 hits in one part

- **State:** open
- **Test:** `crates/messages/src/commitment/tests.rs::hits_before_a_lookups_first_block_do_not_keep_it_from_being_opened`
- **Found by:** a model that read the commitment; it has not been shown on real nodes

An opening holds all of a part's hits on the keys that are asked about, even in blocks that the wallet has searched. A helper gives none of over 300,000 entries.
That takes 10 hits a block in a part of 32,768 blocks, or 293 in one of 1,024. Parts overlap, so an absence of just over 1,024 blocks opens one of 4,096.

The wallet takes the refusal to mean that helpers are busy, and repeats the question. Most providers share the commitment, so it reads no whole blocks, and the silent provider never counts as obstructing.
With helpers that refused every opening, a wallet that had missed 600 blocks had no current total after two hours of virtual time. No figure is wrong, and the wait needs a provider that signs and answers no wallet.

A fix could halve the prefixes after each refusal. One fingerprint has at most 32,768 entries in a part.
