# Clocks and retention

## Problem

With three regions, the clocks of one were stepped by two hours and the other two were partitioned from each other. Every saved part was deleted. Each node had four references, two in each other region, and took the majority of those that answered: two wrong clocks against its own. An edge counted its own clock and its region's nodes, so it followed its region. Retention then read cluster time.

`test/clock_test.go` shows both on a real cluster: before the change, the six nodes of the two right regions and the edge of the wrong one were 7,200 s off.

## Votes

| Option | Why not |
|---|---|
| One vote a site | An edge site and its regional site share a time source as often as not, which gives a region two votes |
| A majority of the votes that answer | A partition makes a minority of the regions a majority |
| Limiting the rate of corrections | A node that starts with a wrong clock would stay wrong for hours |

Chosen: one vote a region, and a majority of all regions that the node compares with. Without a majority that agrees, the offset moves only as far as a majority lies on one side of it, which is the median when all answer. The cost is that a node with a wrong clock at its start stays wrong until a majority answers.

## Retention

Votes cannot help when most clocks are wrong, as after a bad answer from a shared NTP server. So deletion does not trust them.

| Option | Why not |
|---|---|
| Let the cutoff advance no faster than monotonic time | It does not protect entries that were stamped while the clock was behind, and after a restart it never catches up |
| The age of each segment since it was sealed | The replica also forgets slots by the cutoff, apart from segments |
| Count ages from the start of the process | Each restart would double the disk space, and frequent restarts would free none |
| Hold the time of every record | A repaired copy of an old part would stop deletion for a whole retention |

Chosen: a list of at most 256 holds, each the least clock reading or live entry's time in its interval, with an age that grows only while a process runs. The cutoff is the least of them and of the clock's own. The list is replaced on disk when a hold is added. A stale list is safe, since its ages are too low.

Downtime cannot be measured without a wall clock, so it does not count, and parts outlive their retention by that much. Not covered: a power loss within a second of a step backward, before the new hold is on disk.
