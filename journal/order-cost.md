# What an order costs a provider, and how long a buyer waits

## The problem

In `scaled-orders`, where 220 real nodes stand for 200,000 and 1,250 of those buy each second, 156 of 165 orders bought nothing. Nearly all said that no provider had told them whether an offer was unspent.

Hardly a packet was dropped, so the first guess was the lab's scaled cap. But `load.json` showed each sound provider sending 80 to 103 Mbit/s from the first order on, and still 65 to 82 half a minute after the last one.
A shortlist had 32 whole listings, which is about 6 KB. A purchase asked for one in its preview and one in its order, and a line has 10 KB for each order at that rate. Answers then missed their 1.5 s, so the order asked about the coin
apart, and that answer waited behind the shortlists. Each failed try asked for a new shortlist, for 15 s. So the demand was real, and it fed itself.

A real crowd would have shortened the lists, since providers cut them to ten rows once 16 offers are taken in 4 s. A scaled fleet never has such a crowd. But no crowd forms either while every order fails.

## The design

| Change | Why |
|---|---|
| A shortlist has ids, of 12 bytes each | It is under 512 bytes. The node mostly has the listings, since its peers' best rows come sooner than a provider's handshake |
| The node fetches what it lacks from one provider at a time | The same goes for the proofs of recent swaps, of which it got 14 copies |
| An order uses its preview's answers for 1.5 s | That is as long as a provider's word on a coin counted before. It then signs with no further call |
| Providers always vouch for the best offer, and one such word is enough for a preview | In a contested market they vouched only for the drawn ones, so each preview made a second poll |
| Recent swaps are asked for beside the shortlist, and only current providers are awaited | They came after it, and waited 3 s for a hung provider |
| The rest of the book waits for up to 2 s | It shared the buyer's line with the order |
| A recheck of an unmined swap asks two providers | It dialled all 14 every 30 s, and so cost as much as the order had |
| Five busy providers get a new transaction at once | The rest get it if they recover within a minute |
| Providers sign notes of taken offers, which spread with the book | Every open book called a provider each 3 s |

An answer with ids counts only once the node has all that it names, or its provider has replied about the rest. That keeps the old meaning: a counted answer's rows are in the book.
The first version stopped at most answers, and lost one honest list among four empty ones, which had been enough while lists came whole. An order that has no row now also fetches the others' lists.

A liar can name the true rows and sit on them. Asking the next provider after each wait would let seven liars cost seven waits. Asking all after the first would send 14 copies just when lines are slow.
So each overdue fetch lets one more be asked at once, which doubles their number with each wait.

The first version waited up to 3 s for every current provider's swaps, since quick liars could hide the prices that a slow honest one has. One provider that was 6 s slow then took the modelled median of a purchase from 0.24 to 3.23 s.
A preview now gives the rest 250 ms once most have answered, and says so if it goes without one. That gives up something: if most providers lie and the honest ones are slower, `--yes` prints that warning where it would have refused a far price.
It concerns only a node that has fewer than 25 swaps in its own blocks, and anyone can already [move that median](bugs/N26.md) for a few fees.

| Rejected on paper | Why |
|---|---|
| Name a listing by its entry and version, so that any newer copy serves | A liar could give a bad listing for that entry, and so pass off another provider's row as fetched. A hash can't be answered with anything else |
| Have one provider send its listings whole at once | It costs 6 KB although the node mostly has them, and four times in 14 that provider is bad |
| Ask for recent swaps during every catch-up | Each start would dial all providers, whether or not it trades |
| Keep the connections open while a trader reads | A provider would hold 12,500 idle callers at 1,250 orders a second. So an order that comes over 2 s after its preview costs a second handshake |

## Notes of taken offers

A note is a kind of listing that stands on a place in the roster, so it needs no messages of its own. A subscription through relays would spare nodes that do not look, but some node is always looking, and it would need routes to the providers.

The rule is as before: most name the offer, and none leaves it out. A provider that has seen nothing taken could once say so when asked. It now signs an empty note whenever another names something.
A provider that dies leaves a note that keeps newly taken offers in view for up to two blocks. That errs on the side of showing, and orders don't go by the notes.

A note is signed at most every 2 s, and long ones less often, so that all 14 cost a carrier at most 14 KB a second. At two swaps a second it is under 3 KB by calculation. That is a new cost for relays that do not trade, and it was not measured.

## The providers' check of replacements

A transaction whose coins are free costs one batch of `gettxout`, since the second round has nothing to ask about. A repeat of one that is in the mempool costs five more calls. Rechecks were nearly all of those, and a provider now gets a seventh of them. The check is unchanged.

## Measurements

