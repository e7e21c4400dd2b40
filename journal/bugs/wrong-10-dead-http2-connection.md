# WRONG-10: one dead HTTP/2 connection lost every webhook

**Found by** the operator tester, a model.

**Symptom.** An HTTPS receiver's open connections went silent without a reset, as after the failover of a load balancer. New connections worked, but all three replicas discarded their notifications after five minutes.

**Cause.** A request's timeout closes an HTTP/1.1 connection, but cancels only the stream of an HTTP/2 connection. Every retry used that connection again.

**Fix.** The sender pings a connection that has been silent for 5 s, and closes it after 5 s more. Using only HTTP/1.1 would also work, but would break a receiver that needs HTTP/2. No other part of a node is an HTTP client.

**Cost.** One ping every 5 s on an idle connection, which closes after 90 s.

**Test.** `TestRetryReplacesASilentHTTP2Connection`. The tester's case passes.
