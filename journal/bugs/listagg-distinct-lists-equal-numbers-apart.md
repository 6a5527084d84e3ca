# `listagg(DISTINCT)` listed equal numbers apart

Found by an independent test of queries. It gave `1;1.0;1.00`.

- **Cause.** Values became text before they were compared.
- **Fix.** Numerics, floats, intervals and `jsonb` are collected by `array_agg(DISTINCT)`, and joined afterwards. Arrays, and calls whose delimiter is a column, were [mended later](listagg-distinct-compares-the-texts-of-arrays.md).
- **Test.** The reproduction of this name.
- **Cost.** Without an ORDER BY, those values now come in their own order and not that of their texts.
