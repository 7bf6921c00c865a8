//! Keys, coins, offers and swaps, with no I/O.
