# refused-genesis-keeps-its-deposit: `token issue` saves its deposit before a broadcast that may be refused

- **State:** not a bug
- **Test:** `tests/launch/issue.rs::no_second_genesis_is_signed_while_the_deposit_of_the_first_is_out_of_the_chain`
- **Found by:** a model that read the code

The saved deposit only obliges later attempts to spend it, and each attempt spends every deposit anyway. So a refusal is followed by a new attempt as usual.
It matters only if that deposit then leaves the chain for good, and the command says to begin anew. Nothing is lost by that, whereas a signed genesis that has left the program may be mined whatever the full node replied.
