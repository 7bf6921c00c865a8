# The news goes by phases

## The problem

A reader has only a place in the events. In 0.7.0 the news guessed what that reader had been told from the states in the last 10,000 events, and took kinds as they were at the moment of reading.
It hid an undone sale, never named some deposits, and told others twice.

## The options

| Option | Why not |
|---|---|
| Add a case for each bug | The guess stays wrong whenever a kind changes between two readings |
| Keep what each reader was told beside its place | A reader marks the news as seen by a cursor alone, and two replies with one cursor could differ |
| Save each notice as a record | Old files have none, so an upgrade would lose the unread news |
| Derive a phase from each event, and save only what its state does not say (chosen) | |

An item is open, troubled, unnamed, mined, failed or cancelled. Each kept event has the phase before it, and a notice follows from the phase at the reader's place and the present one.
Three remarks are saved with events: the kind is unknown, the item has become stuck, or it reads as open though nothing has undone its end. Each is a record of a few bytes.

An order of the owner's is no news when it is mined, unless the owner may have heard that it was stuck, undone or failed. That notice is a `mined`, since programs may take a `spent` for a theft and would not know a new word.

## What the random test found

`the_last_word_about_each_item_is_true_and_comes_once` has one reader that reads after every move, and one that seldom does. It found two repeats in the first version of this design, both while the history was held at its horizon.
One took a held item for undone. The other asked whether an item's transaction was out of the chain now, and not whether it had left it. It then passed 2,400 cases with each of three seeds.

## What remains

- A reader that falls 10,000 events behind has lost its place, and gets the last week, with repeats.
- An offer whose opening was stuck has no further notice until it sells or ends.
- A file of 0.7.0 has no remarks. A notice of a stuck item, or the second notice of an unnamed one, can be lost if it was still due at the upgrade.
