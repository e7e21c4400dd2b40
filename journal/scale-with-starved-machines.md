# Runs on separate machines after the work on CPU time and starved machines

## Questions

One machine cannot give each node its own hypervisor steal, and holds about 4,000 streaming viewers.

1. **What does `sobel-tenth.yaml` show with the overload and failover fixes of 0.6.0, before the speed work?** It runs as [run S](scale-with-streaming.md#runs-n-to-s) did: 75 edge machines, 200 s, streaming. Its content violations now keep the viewer's history, and its profiles and steal are the input for the work on starved machines.
2. **Does a starved regional machine still cause gaps at every site after that work?** The same scenario again.
3. **Is `sobel-reduced.yaml` valid, and without violations apart from those of viewers on a starved machine?** It takes 256 machines, and whole parts as before.
