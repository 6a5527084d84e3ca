# Ordinary Parquet files were refused

**Showed as** `42804` for half floats, DuckDB's intervals, Arrow's durations and decimals declared with over 38 digits, and `22P04` for a footer whose total of rows is 0.

**Cause.** No conversion had been written for those types. The library drops an interval's months, and makes no batch larger than the footer's total.

**Fix.** Intervals are decoded as their twelve bytes, as INT96 is. A duration's unit comes from Arrow's schema in the footer. A row group is read by its own count.

**Test.** `loads/ordinary-parquet-files-are-refused.py`, and the two beside it that begin `a-parquet`. **Cost.** None for other files.
