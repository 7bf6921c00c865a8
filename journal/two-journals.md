# A folder with two journals

Copying one data folder over another overwrites the segments that share a number, and leaves the rest. Two whole journals can remain.

| Option | Verdict |
|---|---|
| The highest segments win | The first rule. It ignored a folder that was put back over a replaced wallet |
| The lowest segments win if they hold another wallet | The second rule. A fold gives a used wallet high numbers, so it lost to a new one |
| The files' times of birth | A copy of the whole folder renews them in any order, and `cp` keeps those of files that it overwrites |
| Always refuse | Safe, but it breaks the promise that a folder which is put back needs no restore |
| A journal's id in every file's name | No file would be overwritten, but the choice would remain, and every folder would need a migration |
| **The markers** | Chosen. A marker names its own time of birth, so it tells an original from a copy |

A chain is no candidate if a chain in higher segments replaced it or starts with all its records. Of the rest, the one whose marker is a copy opens, provided that the folder also has an original marker.
Otherwise the node refuses, and names the files of both. That covers a folder moved in with `mv`, two copies over each other, and file systems with no times of birth.

A marker that both folders have is overwritten in place, and stays an original. So the markers alone misjudged [an undone put-back](bugs/undone-put-back-opens-wrong-wallet.md) and [a folder's own mirror](bugs/own-mirror-revives-replaced-wallet.md).
`NAME-newest` has a fixed name, so every copy brings its own, and the journal that it names counts as put back too. It never decides alone, since a tool that skips newer files leaves the old note.
A marker's suffix says that its folder had a note. Without that, the folder's own note would contest every copy from 0.5.0.

The first draft marked the new segment before it set the loser aside. A power cut between the two would have left two original markers. The orphans now go first.

**Cost.** A mirror that `cp` keeps up to date holds both journals after a put-back in its original. It is now refused until one is moved away, where 0.5.0 guessed.
