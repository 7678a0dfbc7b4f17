# Forty servers with one level, and a thousand nodes again

## The questions, written before the runs

Only real machines have the round trips, the stolen time and the number of nodes that these depend on.

1. With [one level](one-level.md) and two commits in flight, what are a write's legs on forty servers? Does the promise stay, on a bad network?
2. With four machines held to a third of their CPU at half the peak, do their clients now [move](moving-clients.md) within 20 s?
3. What do the others' reads and hits do while a server loses its disk, and how soon is it warm again?
4. On the same machines, do 1,000 nodes take 60,000 writes and 200,000 reads a second from cold, now that the control plane has its own thread and epochs a schedule? If not, what gives out first?
5. What does a release build reach on forty servers, and for five minutes?
