# keyed-cancel-always-refused: a cancellation with a key is refused if it stops other items

- **State:** fixed
- **Test:** `tests/market/seeds.rs::a_cancellation_with_a_key_stops_later_items_as_one_without_does`
- **Found by:** a model that tested the API

With a key the command dropped its preview, and so agreed to stop nothing. It now agrees to what the preview names.

The case that first showed it passes, with its trigger and without.
