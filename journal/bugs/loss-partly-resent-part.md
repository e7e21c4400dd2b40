# A frame waited for ever for the other frames of its part

**Found by** seed 1137 of `test/frames`, in about a third of its runs, once replicas restored overdue chunks.

**Cause.** An origin saved five of a part's six frames in a backlog record, and the next origin acknowledged them. A third origin did not yet know that record as saved. It put the sixth frame into the inherited part, and waited for five frames that the host had dropped. A host that discards part of its backlog has the same effect.

**Fix.** An inherited part that has had only some of its frames for 5 s is abandoned, and those go into a backlog record. Comparing the part with the host's Start was rejected, because an acknowledgement can reach the host after its Start.

**Test.** `TestPartThatTheHostResendsOnlyPartlyIsSavedInTheBacklog`.
