# Statistics gathered during a hiccup were kept, and spoiled plans for good

**How it showed.** After a pause of two seconds, a join redistributed 60 million events until somebody ran ANALYZE. It is the likely reason why a query of 30 s took over 190 after 48 hosts had restarted. An independent test found it.

**Cause.** The rows were scaled up for the segments that had not answered, but not the counts of distinct values, so a unique key seemed to repeat. Nothing recorded that the statistics were partial.

**Fix.** Partial statistics scale the distinct counts too: wholly for the distribution key, and for another column as far as its values do not repeat. They are stale once every segment is up, after a pause of four times what they took.

**Test.** The reproduction of this name, on a smaller table, and `extrapolation_keeps_a_key_unique_and_a_few_values_few`. **Cost.** While a segment is up but too slow to answer, queries of a table spend up to a fifth of the time waiting for it.
