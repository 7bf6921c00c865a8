# two-forks-strand-a-batch-item: after two forks, a third copy's item calls paid payees unpaid

- **State:** open
- **Test:** none is expected to fail yet. The command below shows it
- **Found by:** the random test of lists, after 1,316 good cases

    PROPTEST_RNG_SEED=71 PROPTEST_CASES=2000 cargo test -p kestrel-wallet --test trading pay_a_list

Two copies sign one list with one key at different fee rates. A block takes one version, a fork follows, a third copy repeats the key, and another fork follows. An item with 30 payees then does not read as mined, though each of them is paid once.

The cause is read from the code, and was not traced. A copy links the versions of a later part only once it has saved the batch. One that saw both versions before that has an item for each, and its batch names only one of them.
A repeat of the key follows the chain anew, and should give the right items.
