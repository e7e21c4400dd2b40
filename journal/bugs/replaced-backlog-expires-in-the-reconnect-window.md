# A replaced host's backlog expired during a long reconnect window

**Found by** the operator tester, a model, by reading. With a `reconnect_window` of 6 minutes, host B replaced the offline host A and then died, and all replicas restarted. A returned at once, waited for 5 minutes and discarded its backlog. It had 233 pictures saved, against 537 without the restart.

**Cause.** The new generation has no session, and takes a replaced host's frames only once the show has ended. The backlog aged during that wait, also for the default 30 s.

**Fix.** Both publishers stop the age while a replaced host waits for its Resume. The origin needs no change, because the entries of an ended show take the capture times of the frames that they carry.

Saving the frames at once was rejected. Their entries would end the show for its viewers, while its host may still return.

**Cost.** A replaced publisher can hold its backlog for the whole window, up to an hour. If the newer host returns after 5 minutes, the origin still discards the frames that are older than that.

**Result.** The same run now saves 539 pictures, after the 6 minutes.

**Tests.** `TestBacklogOfAReplacedHostDoesNotAgeBeforeTheResume`, and "the backlog of a replaced publisher does not age while it waits for the Resume".
