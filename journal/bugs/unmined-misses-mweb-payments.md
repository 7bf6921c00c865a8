# unmined-misses-mweb-payments: `kestrel unmined` said that no provider answered about a payment with MWEB data

- **State:** fixed
- **Test:** `tests/launch/shops.rs::providers_hold_payments_into_and_out_of_mweb`
- **Found by:** a model that read the code against other systems' sources

Litecoin gives such a transaction in a form that the `bitcoin` crate refuses. The provider decoded mempool transactions in four places, and each took that for no transaction or no answer.

They now share the reader that blocks have. A payment out of MWEB has no inputs or outputs on the base chain, and its id is its kernel's, so a wallet can check no claim of it. The provider says that it holds it, with no bytes.
