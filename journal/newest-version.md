# A hit gives the newest version

A resident result may have versions for several epochs. Any from the session's epoch on would keep the promises, so which
should a hit give? At first it gave the one at the last settled epoch that its node knew of.

In a short run on three nodes, about one read in a thousand then lacked a write that had been acknowledged on another node. It was
answered at the settled epoch, of which that node had yet to hear. The promises allow that, but a team
that deletes its cache does not want it. Every healthy node has already applied an acknowledged write,
so a hit now gives the newest version, labelled with the first epoch at which that version is exact.
The label keeps the session low, so that a forwarded read seldom has to wait for its owner.

A node that is not healthy is another matter: see [slow machines](slow-machines.md).
