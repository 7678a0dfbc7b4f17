# Forty servers, with the schedule and pages

## The questions, written before the runs

The rig shares one machine's clock, cores and loopback. Only forty machines can say:

1. Do [words](schedule.md) arrive in time on a real network, among saturated nodes? What are a count's p50, the share of reads held, and a write's legs now?
2. Is [the collapse](fourth-large-run.md#past-its-peak-the-new-build-collapsed-and-the-old-one-did-not) gone, past the peak and from a cold start?
3. What does a read cost with pages, and what is the largest cost that is left?

Machines differ twofold, so `8825258c` runs on the same ones.

The second run, after that one's findings, asks:

4. What does a release build reach, with its profile and link-time optimization?
5. Do slow machines' clients move to others, and what is left of their tail with four machines held to a third of their CPU?
6. Does the schedule keep the promises on real clocks, through the loss of a server and of the sequencer's leader?
