# Release 0.3 on separate machines

## The questions

One machine of 32 cores cannot answer these: its hosts share caches and cores, none is slower than another, and it holds neither 2 billion events beside other work nor 1,000 hosts with a core each.

1. With 40 million events on each host, what share of the rate of 6 machines do 48 have, on `kestrel` and on `scattered`? The aim is 85%, and 0.2.2 had 64%.
2. On the same 48 machines, does `kestrel` run twice as fast as with 0.2.2?
3. Do a short query and the writer take at most 1.5 times as long on 48 as on 6? In namespaces only [their round trips](../round-trips.md) could be counted.
4. When each of 6 racks is lost in turn during that close, are reads and commits back in 15 s, with nothing wrong or lost? In namespaces they were, with a hundredth of the data.
5. Is the close right, through the loss of a machine, on 192 machines? If so, is it on 1,000, and what limits it there? Earlier, 1,000 hosts on 96 cores never finished, and we guessed that starvation was why.

The first four take 54 machines of 2 cores, two for clients, and a few that work out DuckDB's answers and are then given back. The last takes machines of one core.
